# Rounds and exports in a site of 5,000 hosts

**Problem.** No site above 900 hosts had run with [unicast rounds](unicast-rounds.md). And in `mass-failure` with 1,800 daemons, the stored quorum writes had risen from 18,000 to 76,000.

All figures are simulated, one run each. `BenchmarkLargeSite` times each simulated event on a shared machine, without TLS or system calls, and continues for 5 s after each operation.

| Operation | Takes | Coordinator: CPU, longest event, sent | Median voter | Median member |
|---|---|---|---|---|
| A round | 30 ms | 32 ms, 11 ms, 6 kB | 3 ms, 2 ms, 10 kB | 0.6 ms, 1 kB |
| 1,000 hosts lose power, before | 5.4 s | 1,303 ms, 17 ms, 460 kB | 33 ms, 6 ms, 1,861 kB | 8 ms, 69 kB |
| The same, after | 5.0 s | 139 ms, 12 ms, 456 kB | 21 ms, 4 ms, 130 kB | 7 ms, 4 kB |
| They boot again | 1.3 s | 706 ms, 116 ms, 588 kB | 86 ms, 3 ms, 437 kB | 18 ms, 43 kB |
| 400 joins in 15 s; 5% die at once | 0.73 s to the first address, p99 | 731 ms, 26 ms, 1,086 kB | 71 ms, 2 ms, 406 kB | 14 ms, 79 kB |

A whole minute of those joins exceeded 19 GB and was stopped. The event of 116 ms was not traced.

## Changes

**Founders knew every change count.** Before its genesis a host counts as being at version 4, so it relayed its count to the whole fleet. Each answer then listed every suspended member: 140 counts in a site of 700. That caused most bytes of the second row. A fleet that was upgraded from version 4 still has that table, and pays this for one round of a mass failure.

**The coordinator scanned the silent hosts at each answer,** to see whether all were suspected. It now keeps that set. The third row has both changes, which were not timed apart.

**Each stored admission read every owner of the ring.** Now only the first under an epoch does. With 1,250 hosts that had been nearly all of the cost of storing a write.

**Requested rounds are paced.** Hosts that return together are reported as unreachable until each neighbor has dialed them. That caused 8 requested rounds in about a second with 2,500 hosts, and 4 afterwards with 5,000. Rounds for evidence and follow-ups are not delayed.

**An export goes to 13 of 21 voters.** The wrong guess was that epochs restart exports: of 2,535, only 20 were restarted and 210 repeated. There are simply more exports, a fifth of all grants. A voter also relayed the author's count to its neighbors whenever the wave took over 0.3 s. In a large site those are rarely witnesses, so it now waits 5 s there.

`mass-failure` with 600 hosts at 5% of a core, seeds 2 and 3. The frames include both changes.

| Design | Exports | Stored writes | Frames per host and second |
|---|---|---|---|
| Every voter | 3,239; 3,068 | 68,085; 65,638 | 20.9; 17.6 |
| 13 voters, and the rest after 50 ms | 3,066 | 48,837 | 19.8 |
| **The rest after 100 ms** | 3,237; 3,070 | 47,531; 43,639 | 19.4; 16.8 |

The first version left the rest to the sender's repetition. With seven paused voters a claim then timed out, because the next relays were paused too. The cost of the kept one is 100 ms for a relay's first export after three of its 12 voters have failed. At 2% of a core and with 50 ms, the writes per export fell only from 22 to 20.

## Open

- **A joiner that dies before the fence hook has confirmed it needs an operator,** and blocks the dead that are linked with it. The window is up to 0.25 s and one run of the hook, or a round for a host that a poll has admitted. It matters only if the inventory reports a death that soon, as the simulator's and the testbed's do. Asking the hook before the admission would close it, and delay every join. The joiner's own hook cannot answer, because a new machine may have an empty list.
- Hosts that boot together order space by export until their round is decided: 2,047 exports and 28,060 stored writes in the fourth row.
