# The tail at saturation, and the cost of this release's features

## Problem

With 64 polled callers on 8 cores, 0.3 to 0.6% of the allocations took 10 to 35 ms, against almost none on 4aa8a3e. CPU time per request, peak memory and restart time had grown too. [sync-deadline.md](sync-deadline.md) left the cause open.

## The cause

The share gave it away: 64 callers among 30,000 allocations a second is one stop of all callers, about once a second. That is the period of the gate's scan. `FinishScan` copied, sorted and freed every address released since the last scan, under the allocator's mutex. The sync deadline, our first suspect, was not involved. A host that releases hundreds of addresses a second, not 30,000, would stop for well under a millisecond.

The entries now keep their order in a slice, and the scan gives up the mutex after every 128. An execution trace then showed two smaller stalls: the allocation log's writer kept a processor for 5 to 6 ms, and mark phases of 3 to 6 ms, while the reuse delay's linked list was most of the heap.

## Each change

Builds are cumulative and alternate within a run. Each cell lists three machines of 8 cores, with 2 s per build; the third machine was disturbed throughout. Main moved between the second row and the third.

| Polled callers | Late % | Maximum ms | CPU µs |
|---|---|---|---|
| Commit 4aa8a3e | 0, 0, 1.8 | 10, 10, 19 | 31, 52, 69 |
| Before | 0.33, 0.54, 1.8 | 35, 28, 17 | 48, 74, 89 |
| The scan in batches (523c712), with 83da7de | 0.005, 0.36, 1.1 | 10, 15, 17 | 48, 84, 93 |
| The log in batches, with a yield (86f7ebc) | 0.04, 0.19, 2.0 | 12, 14, 18 | 50, 78, 90 |
| A delay queue without pointers (a3144d0) | 0.015, 0.06, 0.8 | 13, 13, 15 | 50, 77, 89 |
| Pooled timers for waiters (b05315c, removed in 31bf779) | 0.08, 0.06, 2.7 | 18, 12, 21 | 49, 74, 89 |
| GOGC of 40 above 4 MiB, at once (d94d425, removed in 3f2b3eb) | 0.12, 0.13, 1.3 | 23, 11, 20 | 51, 72, 88 |

The scan's change alone, on two other machines, took the late share from 0.34 to 0.15% and from 1.07 to 0.48%, and the first one's maximum from 28 to 14 ms. Only that gain is beyond the noise. The log's share of the profile fell from 7.7% to 2.2%, but the total did not show it. On an idle machine, limited to 8 cores, the final code had no late allocation in three runs of 1 s, and maxima of 5.6, 7.1 and 6.7 ms (4aa8a3e: 5.6, 5.4, 5.5).

## CPU time

**The regression remains:** 45 to 49 µs per polled request against 34 to 37. We expected one cause. `perf` on both builds shows a sum, in shares of the new total: the disconnection polls 5%, the waiters' `select` and timer 4.5%, more allocation and collection 4%, the log 2%, the gate 1%. A request also needs 0.11 device requests instead of 0.08, so its batches are smaller. The polls and the deadline are safety rules, and stay.

The floor server reaches 66 to 85 thousand requests a second with the polling client, so no change to the request path alone reaches 100,000.

## Memory

Peak resident MB with 100,000 ranges, one run per figure:

| | After the merge | After load and queries |
|---|---|---|
| Commit 4aa8a3e | 29.1 | 36.3 |
| With `Merge` reserving its list of changes (83da7de) | 34.1 | 39.2 |
| And the log, the delay queue and pooled timers | 35.6 | 36.7 |
| And the lower GOGC | 32.6, 34.5 | 35.8, 35.7 |

The lower GOGC gained 1 MB at the peak but left 33 MB afterwards instead of 29, presumably because less heap counted as unused. Reserving the changes had no run of its own against its parent, which peaked at 39 to 41 on other machines. An idle daemon has 21.6 MB against 18.5, and its executable is 2 MB larger. A restarted one has 27 to 28 MB before any load, so **30 MB is out of reach without a smaller executable.**

On a donor that grants 50,000 single addresses, roaring's range operations made 6.5 of the 7.6 GB of garbage. Editing short spans offset by offset (83da7de) left 1.3 GB in all.

## Not tried

`O_DIRECT|O_DSYNC` saves the flush only on a device with FUA, and ours has none; [commit-tail.md](commit-tail.md) has `O_DIRECT` and thread priority. The kernel still lacks `CONFIG_BLK_CGROUP_IOLATENCY`. At 500 starts a second on 2 cores the daemon's median is 50 to 72 µs above the floor's. We did not reduce that, and did not repeat the late share on many machines.
