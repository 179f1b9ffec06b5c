# Matchmakers instead of searches

Figures are simulated unless a section says otherwise. [matchmaking.md](matchmaking.md) has the design that this extends.

## The problem

A host had two ways to get space: orders to matchmakers, and a search of its own, with direct requests, flooded queries, offers and flooded offer lists. The search was needed because matchmakers knew neither pinned nor withheld addresses, and could not tell whether they knew every host. So it ran after any wait of 250 ms. Under overload every order is late, each flood woke every daemon, and the fleet collapsed.

Matchmakers also had √N links to each other, and one or two to each other site.

## Each step by itself

`simulate-space -preset mass-failure -hosts 450 -cpu 0.02`, seed 1. The overlay and membership were the same in all three rows.

| Step | Refused | Starved, % | Frames per host and second | Floods of refill | Slowest reply, s | Convergence, s |
|---|---|---|---|---|---|---|
| Before | 4,479 | 23.3 | 197 | 1,037 | 18.5 | 43 |
| No search after a timeout in a site of over 64 hosts, 100 ms timeouts, rebalancing through failures and in whole shares (483aec28) | 1,401 | 12.5 | 60 | 6 | 4.9 | 3.0 |
| One order mechanism, and reports of all space (3533aab9) | 1,151 | 6.8 | 59 | 0 | 6.2 | 2.5 |

The parts of the second row were not measured separately. At 2% of a core the fleet stays saturated, so these rows compare designs, and predict no real count.

## On real daemons

`mass-failure`, seed 8401, on 400 daemons and 6 cores. Each row is one run, and the later commits also have the new gossip and membership.

| Commit | Refused | Needless | On hosts without a fault: refused; starved | Slowest refusal, s |
|---|---|---|---|---|
| 3533aab9 | 193 | 0 | 0; 0.24% | 1.63 |
| 2b5e413b | 5 | 5 | 5; 0.37% | 1.41 |
| 070e990f | 255 | 164 | 0; 0.01% | 2.99 |

**The last two miss the target.** Four refusals of the second run came after about 1 s. We infer that the host had heard from no peer for 0.85 s, which fewer reports and slower waves make likely. A host of a large fleet that has a link now uses its whole deadline. In the third run, 249 refusals were on one host just after its pause, whose starts waited for a processor. Where its time went was not traced.

An upgrade of 40 daemons from commit 4c224661, through a burst and a split, starved no start.

## The design

- **Reports count everything.** `LastResortCount` includes pinned and withheld addresses. So "exhausted" is an answer, and the last resort is one more tier of the matching.
- **Coverage.** A host counts itself at only its first matchmaker. A root whose sum equals the number of active hosts knows that a search is useless. The doubled host count could not show that: a host with three matchmakers hides a missing one.
- **A search belongs to a matchmaker.** A donor that answers becomes a source, and the ordinary sums spread it. That replaced the offer lists. The lowest root floods for the others, which replaced the election among searching hosts. A host without a matchmaker, and a request for one subnet, use the host's own matchmaker.
- **Leaves and spokes.** At most 32 roots of a site form the mesh. Further matchmakers, and those of depots, report to two parents. Up to 1,024 hosts per site and nine sites nothing changes, so commit 4c224661 stays a peer without a second topology.

## Options that were not built

| Option | Why not |
|---|---|
| Match along the gossip tree, with no links of its own | An order would cross up to 14 hosts. With 5% of them paused, half of the orders would stall. |
| One tree with two roots per site | Every order between groups would cross a root, and version 4 would need the mesh as well. |
| No flood at all | Just after a cut, links stay open for seconds, and only a flood or a dial finds a host behind paused matchmakers within the deadline. A subnet's only free address also needs one. So one flood remains. In a large fleet it follows only the answer "exhausted" at a root, or failed links. |

## What failed on the way

- **100 ms for every timeout in large sites** starved 224 to 690 starts of `deploys` on 225 hosts, against none, because a burst of 500 a second has 190 ms to pass a paused donor. The short timeout now depends on the start rate instead of the site's size, and none starves on three seeds.
- **One further matchmaker after two silent ones.** If that was paused too, its dial took seconds, and a start waited 1.3 s. The host now dials two.
- **A timeout for each source.** A matchmaker on the small side of a cut spent its request's deadline on one unreachable source after the other. In a small site, a retry now probes all sources at once.
- **A resuming root as the site's searcher** hid what it found, because it strips its offers. A matchmaker also ignored its own host's space if its report to itself was lost.
- **Collecting pinned addresses for an export** removed their pins, also in a site that had no quorum to export them. The owner now exports a last resort itself.
- **The flood that repairs a lost report** ran every 200 ms at version 4, because the translated probe looked like a subnet's. Three of the 256 seeds of K28 showed it.
- **A silent source left the published sums after 12 ms,** and an order for a reserve was repeated after 100 ms. On slow hosts both fed the overload, and 2 of 400 seeds of K28's busy hosts refused a start. With a second for each, none of 800 does.
- **A released pinned address caused no report,** because the allocator's watch did not count it. The flood that repairs lost reports hid that, until campaign seed 21660.
- **That flood did not repair a lost report of another site's matchmaker.** The searching root already had that host as the source of a group, and ignored its answer. A matchmaker that answers now repeats its reports. The flood also waited up to 200 ms for the next round, past the 0.85 s of a host that is its own matchmaker; it now starts with the last resort. These caused 9 and 1 of the 11 refusals in 100,000 campaign seeds (for example 73020395, and 73049829), and the released pinned address probably the other.
- **Depots of a fleet of up to nine sites** had no parents, and cannot link to each other. Only floods found another depot's space, too late for a burst on a thin link.
- **A claim reached a new owner before its record,** once waves took seconds. It now carries that record.
- **Results wait at every hop** for the sync of that matchmaker's log. With syncs of 350 ms, 2 of 400 seeds refused a start; the search had hidden that. A donor with a link to a waiting host now sends the grant directly too, and none does.

Tried under overload (`mass-failure`, 225 hosts, `-cpu 0.02`, refusals on seeds 1 to 3):

| Variant | Refused | CIDRs per host |
|---|---|---|
| Before these | 912, 611, 846 | 64, 64, 69 |
| Rebalance single addresses below 64 free per host (not kept) | 897, 595, 659 | 82, 82, 75 |
| Also 128 CIDRs per grant instead of 32 (not kept) | 897, 595, 689 | 81, 82, 75 |
| Also no repeated order inside the site while grants are slow, and no search by a resuming host (kept) | 590, 535, 677 | 85, 85, 71 |

## What remains

- Most remaining refusals are on hosts that resume with hundreds of queued starts. They need a link, an order and an export within one deadline.
- A root's number of spokes grows with the number of depots divided by the hubs' roots: by calculation, about 13 for 300 depots and three large hubs.
- `ringlet status` has only the sum of the other spokes' free counts in a fleet of over nine sites.
- Leaves were simulated on 1,200 hosts, and never ran as real daemons.
- [N181](bugs/n181-pause-extends-deadline.md) is unchanged: it needs the client's clock, not an earlier answer. A request still waits for its deadline after "exhausted", because a release may yet serve it.
