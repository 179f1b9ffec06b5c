# N531: terminating drained hosts together loses the quorum

**Found by.** A model as tester, with the chart of commit 6a547762 on Kubernetes.

**Symptom.** Three new nodes join three old ones, which are drained and then terminated as one batch. The old ones stay members, and the next node never becomes ready. Terminating them one at a time works.

**Cause.** `drain` set a flag only in the refill protocol. `selectVoters` replaces a responder only if it `IsLeaving`, which only `leave` set. So the drained hosts were still half of the six voters.

**Fix.** A [drained host](../drained-hosts.md) answers polls with `IsLeaving`, and requests rounds until no domain lists it as a voter. `drain` succeeds only then. The chart's agent applies a taint within 0.25 s instead of 2 s.

**What remains.** Votes move only from cluster version 6, because an older daemon would otherwise [confirm a snapshot](n685-old-daemon-counts-only-voters.md). `TestSiteBelowVersion6KeepsItsQuorumWhenDrainedHostsAreTerminated` is the expected failure.

**Tests.** `TestSiteKeepsItsQuorumWhenDrainedHostsAreTerminatedTogether`, and `membership/drain_test.go`, which destroys each host at the instant at which its command succeeds. A sixth of the campaign's schedules without slow hosts do the same, and may not use `recover` for it.

**Cost.** A drain causes up to two rounds in each domain in which the host votes, and its end one. Fewer hosts vote, which caused [N667](n667-only-undrained-host-reboots.md), [N668](n668-drain-ends-failure-tolerance.md) and [N671](n671-drains-leave-too-few-witnesses.md). A site whose hosts are all drained borrows all its voters, so it has no quorum in a split.
