# A deadline for a sync

## Problem

The first waiting caller ran the commit itself. On a frozen filesystem it stayed inside `pwrite`, all others waited for it, and `/readyz` passed. A system call on a regular file cannot be cancelled, so some other goroutine has to be the one that hangs.

## Options

Medians of three 8-core virtual machines; each cell lists three alternating runs. CPU time is per allocation at 500 a second, from two runs.

| | One caller, p50 µs | CPU µs | Context switches |
|---|---|---|---|
| Commit 4aa8a3e, no deadline | 413, 365, 339 | 504, 522 | 6.5 |
| A flushing goroutine (93efcc5) | 502, 473, 401 | 692, 755 | 8.6 |
| The same without the caller's timer | 478, 412, 407 | 694, 670 | 8.6 |
| The caller flushes, no deadline (an upper bound) | 397, 380, 330 | 533, 559 | 6.5 |

We expected the goroutine to cost a few microseconds, because Go runs a readied goroutine on the same thread. It cost about 80: each hand-off also wakes an idle thread to look for work, and in a virtual machine that is an interrupt to a halted processor. The timer was not the cost.

Two designs avoid the hand-offs:

- **The server answers for the stuck handler**, from a timer, on the raw socket. Every other caller would need its own version, and the reply could overtake a buffered one. Not built.
- **A coroutine.** `iter.Pull` switches goroutines on the calling thread and wakes nothing. The commit runs inside the iterator. If the deadline passes first, the timer's goroutine calls `yield`, which resumes the caller while the iterator is still in the kernel. This is `runBefore`, and it replaced the goroutine for an idle store in 51749cc. Callers that find a commit running still wait for the flushing goroutine, where a batch shares the hand-offs.

| A second set of machines | One caller, p50 µs | CPU µs per request | Context switches |
|---|---|---|---|
| Commit 4aa8a3e | 381, 381, 381 | 203, 205, 195 | 3.7 |
| Flushing goroutine | 472, 445, 468 | 315, 300, 313 | 5.8 |
| Coroutine, with other changes to the request path | 424, 400, 438 | 248, 248, 266 | 4.0 |

The switches are gone. On 32 idle cores one caller takes 330, 318 and 332 µs, against 320, 323 and 311 for 4aa8a3e.

With 64 callers the daemon is slower than 4aa8a3e: 54 to 57 µs of CPU per request against 42 to 44, and a p99 of 3.3 to 3.9 ms against 2.9. The profile is flat: the disconnection checks take 5%, the log lines 4%, the waiters' timers 2%. Without the log lines, polled callers reached 65, 74 and 62 thousand a second against 60, 63 and 58. `GOMAXPROCS` of 3, 6 or 8, removing the timers, and yielding between batches of log lines changed nothing beyond the noise.

On 8 cores, 0.3 to 0.6% of the polled callers' allocations took 10 to 35 ms, and almost none did on 4aa8a3e. The flushing goroutine had this tail too; on 32 cores it was at most 0.1%. The cause was [the gate's scan](request-tail.md). The first requests of new connections, our first guess, were no slower than before.

## Stall detection

An operation that has run for 1.5 s fails the store until it returns, so later requests are refused at once (1 ms in the test on a frozen loop device, after 1.8 s for the first). A stall is not a failed write: nothing is lost or rewritten, and the entries become durable when the disk resumes. An idle daemon does not probe its disk, since that would keep 1,800 disks busy for nothing; the next allocation or gossip write finds the stall.

The test on real daemons found that the sick host listed healthy peers, and itself, as candidates for `reclaim`. It now gives no advice about peers.

## Tests that could not fail

Every crash test used the in-memory filesystem, so removing the real `fdatasync` passed them all. The executable and the `filesystem` package now run on a loop device that is shut down without a flush. The mount needs `commit=600`, or the journal's timer hides a missing sync.

Two new mutations survived the first tests written for them. A snapshot cut just after the allocator's lock was missed by 16 callers on the socket in 30 rounds; callers that skip the socket and the sync hit it. A flush that claimed later entries was invisible to callers that were already waiting; only a new call shows it.

We then planted 35 more bugs in the store and in the daemon's use of it. **Eighteen passed the tests of their packages.** Three lost acknowledged data when an entry arrived during the recovery from a failed sync, which no test interleaved. Others were a repair in the middle of a snapshot, a swallowed background sync error, the salt and offset of the frame checksum, and a component left out of the snapshot. Each now has a test that fails with the bug, most of them in `interleaving_test.go`.
