# Change counts stay near their host

**Problem.** At cluster version 4 each count went to six neighbors, each failed host's count crossed every link, each host flooded its own at intervals, and each new link exchanged the table of all members. That was half of all frames. Without those relays, [N41](bugs/n41-snapshot-forgets-allocations.md) would return: the next boot's witnesses may be any hosts.

**Observation.** Every host already gets every epoch, and an epoch exposes any image from before the host's last answer. A failed host also causes a round that changes its row. So the row can carry the count, in a delta that is sent anyway.

| Version 4 | Version 5 |
|---|---|
| Each count goes to all neighbors | To the three successors, which the host dials first after a boot |
| A flood when a link ends | One hop; then the round after the suspension records it |
| A flood 0.1 s per member after a change | A round after the same time, at most once a minute, requested by unicast |
| A new link exchanges the table | It exchanges two counts |
| Any two witnesses | One is a successor, or the host waits 1 s |

The single hop is for a site without a quorum: a keeper's successor is the host's next successor. `model/identity/keepers.pml` needs each of six rules, and has no violation in 176,510 states.

## Figures

Simulated with `tools/simulate-space`, per host and second, commit 961330d7 against b3624755.

| Preset | Hosts | Seeds | Frames before | After | Bytes before | After |
|---|---|---|---|---|---|---|
| `fleet-split -fill 0.3` | 225 | 3 | 16.5 to 16.9 | 7.7 to 8.0 | 2,064 to 2,127 | 855 to 880 |
| The same | 900 | 1 | 12.7 | 7.7 | 1,372 | 910 |
| `mass-failure` | 225 | 3 | 38.4 to 43.1 | 29.2 to 34.1 | 5,327 to 6,138 | 3,660 to 4,530 |

No start was refused. In `mass-failure`, 886, 501 and 474 starts waited before, and 880, 233 and 709 after. The parts were not measured separately. Prototypes without any relay had 9.2 to 9.7 frames in the first row with all neighbors, 6.7 to 7.5 with two, and 5.4 to 6.1 with none. Three were chosen because every host that a rebooted one dials is then a keeper.

## What failed

- **A round every 30 s.** In `TestBurstOnSlowDisksWaitsOnlyForTheRunningSync`, with syncs of 350 ms, 8 of 400 seeds refused starts instead of none. A round had begun during the burst, and orders waited for its syncs. The interval is now a minute, and the first request waits 2 s, so that test no longer meets a round. The cause was [removed later](unicast-rounds.md).
- **A round after every founding.** An empty log has the count 1, which looked like a change.
- **An extension key for the counts** was dropped before it was built. Each change would resend the counts of all suspended members.

## Costs

- A site whose hosts allocate runs a round a minute, or less often in a fleet of over 600 hosts or 12 domains. The fleet then runs under 0.2 such rounds a second, whatever its size.
- If a host's keepers fail or are restored with it, an image can hide the allocations since the last round. In a busy fleet of 13 hosts that is a minute instead of 1.3 s. From 600 hosts up it is the same as before, unless the fleet has a domain for every 50 hosts or more.
- Without a quorum, only hosts within two hops know a count.
- A voter tells only its neighbors of a stored export's count, which widens what remains of [K32](bugs/k32-forgotten-export.md).

**Next.** The poll of a domain with borrowed voters floods the fleet, so these rounds do too. A host also keeps the counts of former neighbors for as long as they are members.

Floods have since returned for the counts that no round records in time: see [N41](bugs/n41-snapshot-forgets-allocations.md#the-narrow-window-again).
