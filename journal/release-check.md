# The release check of cluster version 5

**Problem.** Each part had been checked on the commit that added it. A release needs all checks on one commit, early enough to act on them.

## Simulated schedules

500,000 schedules from seed 90000001, on 40fa8bac, had no safety violation and four of liveness. All three causes are also in 9bce0b70, and earlier campaigns of 100,000 schedules had missed them.

| Seeds | Violation | Result |
|---|---|---|
| 90211212, 90230234 | Rings differed after 30 s | Fixed: [N470](bugs/n470-restarted-root-omits-a-pulled-wave.md) |
| 90426597 | An idle cluster sent frames forever | Fixed: [N469](bugs/n469-answers-circulate-in-a-wave.md) |
| 90119650 | A free address arrived too late | [N471](bugs/n471-exports-keep-a-remote-relay.md) |

After those fixes, 100,000 schedules from seed 91000001, on fa2c53ba, had no safety violation and two more of liveness:

| Seed | Violation | Result |
|---|---|---|
| 91043876 | A pool's addresses kept moving after a closure | [N473](bugs/n473-matchmakers-of-two-domains-share-a-group.md) |
| 91020796 | A free address arrived too late | Open: [N474](bugs/n474-refusal-delays-the-last-resort.md) |

**Wrong guess.** We suspected the newest changes in every case. At about one violation of liveness in 100,000 schedules, each with another cause, more such bugs surely remain.

## Other checks

| Check | Result |
|---|---|
| [Independent histories](promise-check.md), with upgrades from 4c224661 | No duplicate or loss; N463, N464 and N468 found and fixed |
| The same on fa2c53ba: 7 clusters, on saturated processors | No duplicate or loss. One start was refused 0.2 s before the last free address arrived, one `check` was refused beside four others, and one cluster met N218. |
| [An installation from the README](new-user-trial.md), in two routed sites | Every feature that it tried worked; several messages were corrected |
| The 179 scripts of earlier bugs, on e77de38a | 160 passed, against 159 on 4c224661. The only new failure is K25's script, which does not compile without version vectors. Without its lines about them, it passes. |
| The four scripts for small sites and long round trips, on e77de38a | All passed |
| `make test` on 2 cores without root, on 40fa8bac | Passed in 24 minutes, and named 469 skipped tests |
| The test suite on a starved machine | Found [N466](bugs/n466-tunnel-mtu-before-the-first-reload.md) |

## Figures from one commit: missed

The [manual's figures](../docs/performance.md) name several commits of this release. A run of 16,000 daemons costs about 150 core-hours, and the checks above changed the code after it. We did not repeat the runs for fixes that their paths hardly exercise. The removal of [the changes for resumed hosts](overload-at-1800.md#the-changes-for-resumed-hosts-lost) does concern `zones-faults`, which has not run since.
