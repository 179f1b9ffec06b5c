# N671: after drains, two outdated hosts of seven confirmed an old snapshot

**Found by.** A tester (a model), on real daemons. The fix of [N531](n531-drained-hosts-keep-their-votes.md) caused it.

**Symptom.** Six of seven hosts are drained, and one of them is switched off. A day-old snapshot of the seventh boots beside that one, serves, and returns the address of a running container.

**Cause.** The voters have two jobs: they decide rounds, and they are the sample of a site with which a rebooted host compares its state. A drain must end the first, and also ended the second, although a drained host still gets addresses.

**Fix.** `Epoch.IsNominalMajority` replaces each test for a majority of voters in `verification`. It also needs most of the *nominal voters*: the voters, and the active drained members up to 21 hosts. Suspended drained members count only beside a single voter, which would be a majority by itself. No message or format changes.

**Rejected.**

- Counting every suspended drained member. A site whose old nodes were terminated would need an operator after each power failure until their reclaim. Hosts that stop one by one shrink the voters in the same way without any drain.
- Counting every active member that is no voter, which needs no list of drained hosts. Joiners are such members too, so it would weaken the recovery of sites without drains.

**Tests.** `TestVotersThatDrainsHaveLeftConfirmNoImage`, the mutation `drained-hosts-are-no-witnesses`, and `model/identity/drained.pml`. `TestSiteWithDrainedHostsRecoversFromAPowerFailure` covers the availability. The campaign had drains instead of its final identity fault, so it never combined them. It now runs both, and cuts the survivors' power in half of those schedules.

**Cost.** After a power failure, drained hosts that were active count as they did in commit 6a547762. So if half of a site is terminated, and the survivors lose power before a round has suspended those hosts, they need `confirm-state`. No rule can avoid that: they see what the snapshot and its outdated peers see.

**Limit.** A coordinator of commit 6a547762 does not list drained hosts. But no votes move [while one may run](n685-old-daemon-counts-only-voters.md).
