# Many daemons on one machine

## Problem

1,800 daemons on one 32-core machine had collapsed twice ([overlay-shape.md](overlay-shape.md), [testbed.md](testbed.md)). The daemon's defaults must get through a cold start and a split at that density.

## The collapse no longer reproduced

By then the daemon had dial congestion control, membership timers that grow under overload, and timer slack on the runtime's monitor thread ([local-path.md](local-path.md)). Which of them ended the collapse was not measured. The block was also less full than the preset's 50%, and the machine's other load differed.

Each row is one run of `herd-10s-split` with the default `GOMAXPROCS`, on a machine shared with other work. The daemons polled their data directories. No run had a refusal, and all verdicts but `local_speed` passed.

| Daemons, cores | Disk, workload | Cold start | Convergence | Late starts, worst window |
|---|---|---|---|---|
| 450, 8 | tmpfs, 30% full, burst | 5.0 s | 0.60 s | 1.0% |
| 1,800, 28 | tmpfs, 30% full, burst | 16.9 s | 1.32 s | 45% |
| 1,800, 28 | one shared disk, 5% full, no burst | 23.7 s | 0.53 s | 3.8% |

**Wrong guess.** Equal daemons per core is not equal load. Every host handles every flood and record, so the machine's work grows with the square of the host count. No late start had waited for a peer: the 1,800-daemon rows measure the machine's scheduler. A cold start cost about 36 dials per host, of which 20 were redirects below the seeds.

## Four times that density

450 daemons on 2 cores with `GOMAXPROCS=4`, 10% full. The three versions ran at the same time on separate cores, once each, so the differences may be noise.

| Version | Init to serving | Failed dials per host, before the split | Needless refusals | Convergence |
|---|---|---|---|---|
| Unchanged | 16.6 s | 1.0 | 258 | 10.1 s |
| **A dial that the kernel completed does not time out (chosen)** | 16.6 s | 0.3 | 141 | 8.9 s |
| That, and a read timeout that is noticed 100 ms late restarts | 14.9 s | under 0.2 | 106 | 7.5 s |

All three recovered, with over 95% of starts late. The first change was kept because the timeout gave a wrong signal: a stalled dialer counted a reachable peer as silent, and silence widens the search. The second was dropped without a commit: only 0.2 to 0.3 links per host failed in any version, and it would triple the time to detect a paused peer. The runtime's monitor thread took 18% of the CPU time, its scheduler 15%, socket writes 16% and the event loop 16%.

## A saturated disk

Seven clusters of 113 daemons on one disk raised fdatasync to 0.8 s. `convergence` then had 1,461 needless refusals, `fill-100` 458 and `churn` 225. On tmpfs, a few commits later, the same traces had none. Uniqueness and durability held in all of them.
