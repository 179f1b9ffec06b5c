# The local path

## Problem

An allocation needs one socket round trip and one fdatasync. Earlier figures came from an overloaded machine, so the distance from that floor was unknown. Fleet runs also showed that, with many daemons on one machine, late starts follow the CPU time and disk requests of each allocation.

The method and final tables are in [One host's figures of earlier commits](earlier-local-figures.md). Unless stated, figures here come from the same idle machine. Each variant is a build with one change removed, run alternately through `--builds`, three runs each.

## Roofline

| Path | Floor | Baseline | Now |
|---|---|---|---|
| One caller | 150 µs fdatasync + 28 µs round trip. A server that does only that takes 190 to 240 µs, because both processes go to sleep during the sync. | 301, 305, 307 µs | 303, 307, 318 µs |
| 64 callers | 32 requests per 180 µs commit: 180,000/s | 47.8, 44.7, 45.8 thousand/s | 55.2, 50.8, 48.8 |
| Device requests at 500/s | Data block, flush, and the inode block when the 4 ms clock has changed the modification time: 2.5 | 3.0 | 2.5 |
| Context switches at 500/s | One for the request and one per device request: 3.5 | 9.7, 10.2, 10.3 | 7.0, 7.2, 7.2 |
| CPU at 500/s | | 343, 406, 403 µs | 258, 308, 291 µs |
| CNI ADD | A minimal client: 1.3 to 1.45 × empty | not measured | 1.55, 1.58, 1.63 × |

The single caller's median did not improve on 32 cores. On two cores it went from 449, 367 and 370 µs to 338, 350 and 336, which is 1.2 to 1.5 times the floor there.

## What each change gained

### Timer slack for sysmon

A profile at 500 requests a second put about a fifth of the CPU time in the Go runtime's monitor thread. It sleeps while the process is idle, restarts at a 20 µs period with every request, and keeps that period throughout the fdatasync. The runtime has no setting for it, so we give that thread 1 ms of timer slack.

| 500/s | CPU µs | Switches | CPU µs, new connection each time |
|---|---|---|---|
| Without | 373, 339, 333 | 10.1, 9.9, 9.6 | 459, 471, 417 |
| With | 289, 305, 294 | 7.7, 7.5, 7.7 | 350, 359, 359 |

Throughput did not change. Slack for the whole process would be simpler, but would also delay protocol timers and the scheduler's 3 µs sleep before it steals a goroutine; it was not timed here. The separation is imperfect: in one sample, 6 of 15 threads had the slack.

### The hidden inode write

The benchmark counted 3.0 device requests per allocation, against 2.5 for a bare fdatasync. On ext4 without a journal, fdatasync writes the file's inode block whenever that block is dirty. The first guess was the marker: its rename dirties two inodes that share a block with the state file's. Moving the state file to another block, by holding 32 unnamed files while creating it, gained almost nothing. There was a second cause: the read that follows each commit updated the access time. Either cause is enough for the write, so each fix gains only with the other.

| | Device requests | 500/s, p50 µs | One caller, p50 µs |
|---|---|---|---|
| Only `O_NOATIME` | 3.00, 3.01, 3.00 | 466, 514, 498 | 354, 356, 345 |
| Only the separate inode block | 2.96, 3.00, 2.86 | 455, 505, 528 | 334, 329, 341 |
| Both | 2.54, 2.51, 2.52 | 417, 476, 452 | 303, 307, 318 |

The baseline has neither fix and still took 305 µs with one caller. We did not find out why; a lucky inode layout is one candidate. With a journal, on a loop device, old and new both need 2.0 requests, and a whole run of 2,500 syncs with its set-up caused 19 journal transactions. So the rename forces no journal commit.

### Starting the next commit first

A finished flush woke every waiter, including those that it had not covered. The next writer then queued behind the replies while the disk stood idle. Now a flush wakes only the callers that were waiting when it began, and passes the writer's token to the first later one.

| 64 callers | Thousands/s | p99 ms |
|---|---|---|
| Wake all | 49.4, 46.5, 46.2 | 3.2, 3.1, 2.9 |
| Wake the covered | 55.2, 50.8, 48.8 | 2.6, 2.9, 3.0 |

### Maintenance between bursts

Every host logs a deploy's gossip, so all of them flushed and extended their logs during the deploy. These steps and the snapshot now have an early threshold, which waits for a quiet interval of random length, and a late one. We counted the state file's I/O for a synthetic burst with 100 kB of gossip, once per setting. The effect on latency was not timed by itself.

| Host | Old thresholds | New |
|---|---|---|
| Only receives gossip | 7 syncs, 361 kB | none |
| Also allocates 500 addresses | 501 syncs, 418 kB | 500 syncs, 156 kB |

The cost is 256 KiB more padding per host, and up to 128 KiB of unsaved gossip, which peers send again after a crash.

### Memory

With 100,000 ranges the daemon had 33 MB after the merge and 38 MB after `ringlet ranges` (one run, busy machine). It now returns unused heap one second after the last collection, and lowers GOGC toward 50 as the live heap grows past 4 MiB. Both begin after the start, so the restart is unaffected.

| MB, at once / 2 s later | After the merge | After load | After `ranges` |
|---|---|---|---|
| Release above 6 MiB unused | 31/31, 30/22, 33/22 | 33/33, 32/32, 36/28 | 43/29, 42/30, 43/29 |
| Above 4 MiB, and the lower GOGC | 27/23, 34/22, 32/22 | 34/27, 33/28, 34/27 | 34/29, 36/29, 37/28 |

These two sets did not alternate. In the second, p99 with 64 callers on the large ring was 3.8, 2.9 and 3.6 ms, against 3.0, 3.0 and 3.1, and the median at 500/s differed from the small ring's by −9%, +8% and +12%, against 0%, +2% and −1%. More collections may be the cause. Three runs of the second setting on a busy machine left up to 35 MB after 2 s.

## What failed

| Attempt | Result |
|---|---|
| `GOMAXPROCS=1` | 18 to 21 thousand/s against 47, and 360 to 385 µs of CPU at 500/s against 289 to 305. Callers can join a commit only after sysmon has taken the processor back, so it cannot have the slack. |
| `GOMAXPROCS=2` | 8% less CPU at 500/s, but 35 to 38 thousand/s and p99 of 4 to 5 ms. The default stays 4. |
| `GOMAXPROCS=8` | 48.8, 46.9, 43.7 thousand/s against 55.2, 50.8, 48.8 |
| No HTTP deadlines, on the guess that their timers wake threads | No difference in latency, CPU or switches |

### A second attempt at the single caller

`strace` shows ten system calls on a request's path: read, log write, fdatasync, read-back, two mirror writes, rename, two statx and write. Go's poller adds two futex wake-ups before them. Each set had six alternating runs on a second machine. We list the three with the least steal time; the second set had some in all six.

| Variant | One caller, p50 µs | 64 callers, thousands/s |
|---|---|---|
| Unchanged | 323, 311, 300 | 50.9, 49.0, 45.5 |
| `sync_file_range`, then the mirror and the checks, then fdatasync | 323, 334, 314 | 55.9, 49.8, 47.7 |
| The only active connection waits in `poll`, not in Go's poller | 345, 374, 353 | 53.2, 48.7, 41.8 |
| Both | 329, 343, 311 | 51.7, 53.4, 40.0 |
| Unchanged, second set | 334, 354, 366 | |
| Rename relative to a directory descriptor | 345, 340, 399 | |
| No mirror and no statx (unsafe, an upper bound) | 328, 347, 387 | |
| No rename (unsafe, an upper bound) | 317, 336, 374 | |

None was kept. The first set's code is in commit 14c5d27, removed in 4edfbcf. Early writeback may add a few percent of throughput, but its checks miss a deletion during the sync. Even without the rename, the daemon stayed about 70 µs or more above the minimal durable server, so the guess that the commit's extra calls explain the gap was wrong. The benchmark's own HTTP and JSON client is inside that gap; we did not time it separately.

### Long tables

`ringlet ranges` took 568, 571 and 599 ms against a mock server with a prepared reply of 100,000 ranges, so most of its time is in the command. Reusing the printer's buffers gave 454, 554 and 545 ms. `GOGC=400` in addition gave 489, 517 and 558 ms, and was not kept.

### Unfinished bodies

One hundred unfinished 7 MB bodies made the daemon 843 MB resident, because fasthttp buffered up to 8 MiB for each connection. Its header callback can set a limit per path, but has no matching call at the end of a request, so it cannot count bodies. The server now streams them: three paths accept more than 4 KiB, two requests at a time. One caller's median was 320, 343 and 298 µs before, and 319, 302 and 333 µs after.

## What remains

- **One caller** is about 80 µs above the minimal durable server, and 20 to 35 µs above the target. In a profile, 72% of the daemon's time is in the kernel, and the marker's rename is the largest avoidable part, at 10%, or about 25 µs. Renaming after the reply would let a restored copy hide an acknowledged allocation, so the rename stays.
- **64 callers** are limited by one socket read, write and wake-up per request, not by the disk. A single epoll loop that batches them was not built: a stalled fdatasync would then also block refusals and `status`.
- **CNI** has a floor above its target; see [plugin-startup.md](plugin-startup.md).
- **`gc`, `allocations` and `ranges`** are linear in their output, at 7 to 15 µs a row. They are the slowest commands.

## Against commit cc51cfe

Both builds ran alternately, by the method of [those tables](earlier-local-figures.md#method). Times are p50 in ms.

| | 7d88f77 | cc51cfe |
|---|---|---|
| Socket | 0.34, 0.34, 0.37 | 0.34, 0.34, 0.40 |
| 64 callers: µs of CPU per request | 33, 33, 35 | 37, 39, 44 |
| 64 callers: thousand requests a second | 56, 54, 54 | 60, 60, 54 |
| `ringlet-ipam`, suite `cni` | 2.75, 3.11, 3.07 | 2.70, 3.14, 2.98 |
| `ringlet-ipam`, suite `interfaces` | 3.69, 3.65, 3.13 | 3.62, 3.32, 3.18 |
| Docker driver | 0.62, 0.56, 0.57 | 0.59, 0.55, 0.53 |
| `ringlet allocate` | 7.3, 6.7, 6.1 | 7.0, 6.5, 6.2 |
| Idle, % of a core, while another suite ran on other cores | 0.13, 0.12, 0.14 | 0.08, 0.11, 0.14 |
| 100,000 ranges: restart | 92, 80, 91 | 101, 98, 88 |
| 100,000 ranges: peak MB | 36.6, 36.7, 37.7 | 37.4, 36.9, 37.5 |
| 100,000 ranges: ranges that a stream of claims added | 658, 903, 824 | 2,286, 2,236, 2,283 |
| 100,000 ranges: one caller's p99 beside that stream | 5.2, 4.4, 5.1 | 0.9, 1.3, 0.9 |

On this machine cc51cfe also meets the target of 45 µs, which it missed on others.

**The last two rows are a regression, and it is not fixed.** A host of a separate small cluster slowed equally, so the delay comes from the two hosts that trade the ranges on the same machine. In one profile of all daemons, `refill.listFreeCIDRs` took 24% of the CPU time, on the event loop, to build inventories, and garbage collection 37%. That run, on a shared machine, peaked at 38.9 MB.

## Against commit 3a977ae

The same method on another machine. The idle daemons ran on other cores during the socket suite.

| | 7d88f77 | 3a977ae |
|---|---|---|
| Socket, p50 in ms | 0.41, 0.36, 0.42 | 0.50, 0.44, 0.46 |
| 64 callers: µs of CPU per request | 40, 34, 43 | 43, 32, 42 |
| 64 callers: p99 in ms | 3.9, 3.6, 4.7 | 2.7, 2.2, 2.7 |
| Idle, % of a core | 0.11, 0.13, 0.11 | 0.05, 0.04, 0.05 |
| Idle, MB | 23 | 17 |
