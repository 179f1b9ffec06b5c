# N531: terminating drained hosts together loses the quorum (open)

**Found by.** A model as tester, with the chart of commit 6a547762 on Kubernetes.

**Symptom.** Three new nodes join three old ones, which are drained and then terminated as one batch. The old ones stay members, and the next node never becomes ready. Terminating them one at a time works.

**Cause.** `drain` sets a flag only in the refill protocol. `selectVoters` replaces a responder only if it `IsLeaving`, which only `leave` sets. So the drained hosts are still half of the six voters.

**Next.** State the drain in the answer to a poll, start a round when it changes, and prefer other hosts as voters. `drain` should finish only once the host no longer votes, or no replacement exists. No fix has been tried.

**Test.** `TestSiteKeepsItsQuorumWhenDrainedHostsAreTerminatedTogether` is expected to fail.
