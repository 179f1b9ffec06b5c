# Write-ahead log

## Problem

An allocation must be durable when it returns, at a median of at most 1.5 × (one fdatasync + one socket round trip). With 64 callers the targets are 50,000 operations a second and p99 ≤ 3 ms. The roofline is one fdatasync per batch: about 0.17 ms on the test machine. In a closed loop, half of the callers wait while the other half's batch is synced, so 64 callers can reach about 32 / 0.17 ms = 190,000 operations a second.

## Method

A 32-core virtual machine with ext4, without a filesystem journal, on a write-back virtual disk, shared with other work (load 6 to 9). Entries have 80 bytes; 600 keys are held. The engines take turns in 20 slices per run, and each cell lists three runs. The program is `tools/storage-comparison` in commit 00dbdc6, removed in 5875ed4. Figures for the log include its mirror, marker and snapshots.

## Engines

| Engine | 1 caller, p50 µs | 64 callers, thousand operations/s | 64 callers, p99 ms |
|---|---|---|---|
| Bare write + fdatasync | 170, 159, 169 | | |
| This log | 186, 187, 195 | 97, 92, 103 | 1.8, 2.2, 1.7 |
| Pebble 2.1.7, after a warm-up | 190, 181, 197 | 127, 112, 140 | 1.3, 1.9, 1.1 |
| bbolt 1.5.0, `Update` | 376, 359, 386 | 2.3, 2.4, 2.9 | 33, 34, 29 |
| bbolt, `Batch` of 64 or 200 µs | 2,267, 1,993, 2,130 | 66, 63, 70 | 2.5, 3.1, 2.3 |

bbolt misses one target in either mode. Pebble equals the log with one caller and is about 30% faster with 64, so speed is no argument against it. We chose the log for what surrounds the sync: the mirror and the marker need a step between each batch's sync and its acknowledgement, and a single file can be validated, or rewritten under a running daemon, in one operation. The state is in memory anyway, so an index would go unused.

## How to write

| One caller | p50 µs |
|---|---|
| Append + fdatasync | 247, 240, 259 |
| Overwrite synced zeros + fdatasync | 170, 159, 169 |
| The same with O_DSYNC | 170, 167, 169 |
| O_DIRECT + fdatasync | 157, 154, 160 |
| O_DIRECT + O_DSYNC | 159, 151, 160 |

Zero padding gains 80 µs here. On ext4 with a journal (a loop device) it gains far more: 2,190, 1,917 and 1,545 µs against 579, 522 and 538.

O_DIRECT gains about 10 µs. We left it out: it needs aligned buffers and a second path for filesystems that refuse it, and it would turn the read that detects an overwritten file into a device read.

Padding was first written one page at a time, on the guess that large writes create large folios that make each later sync slower. The guess was wrong: a file zeroed in one write gave 169, 168 and 176 µs. Writing 64 KiB at a time, by itself, took p99 with 64 callers from 2.4, 2.1 and 2.1 ms to 1.9, 1.5 and 1.9, and added 4 to 5% of throughput. A new file has only 128 KiB of padding, because thousands of test daemons share one disk.

## What each safety step costs

Each row removes one step.

| Variant | 1 caller, p50 µs | 64 callers, thousand operations/s |
|---|---|---|
| Complete | 200, 199, 173 | 84, 101, 93 |
| No mirror write | 197, 189, 169 | 91, 109, 98 |
| No check that the files are linked | 196, 187, 166 | 93, 106, 100 |
| No marker rename | 177, 173, 149 | 93, 109, 102 |
| Bare write + fdatasync | 162, 154, 131 | |

Opening and replaying 1 MB took 7 ms, and 16 ms with a restore from the mirror (medians of one run of `BenchmarkOpen`).

## Decisions made without building the alternative

**One file.** Separate snapshots and segments allow mixtures of old and new files after a partial restore. With one file, the difficulty is that the switch needs a sync, a rename and a directory sync. Commits write to both files during those three steps, so they pay a second fdatasync but never wait for the directory.

**Torn tail or corruption.** A frame is written only after its predecessor is durable, so a valid frame header after a bad frame proves corruption. For the last frame, a torn write leaves some sector's share all zeros, and a bit flip does not. Non-zero sentinel bytes at the ends keep that true when the frame has only one byte in a sector. Padding is durable before use, so a file that ends early was truncated. A last frame that was zeroed cannot be told from one never written without a second record; the marker is that record ([stale-state-detection.md](stale-state-detection.md)).

**Rewriting a sector that holds acknowledged data.** The old and new versions of the sector agree on those bytes, so either outcome is safe. A device that garbles the sector causes a reported corruption. Starting each frame on a new 4 KiB block would protect the older frames, but would use 37 times the space for a single allocation, and the garbled block would still look like corruption.

**After a failed fsync** the page cache can show a frame that the disk lacks, even to the next process. Open therefore reuses a file only if the marker covers its last frame, and otherwise rewrites it.

## What the tests found

- The crash test stops at about 180 operations, with 16 random power-loss outcomes each. The failure test fails each operation once, and then persistently. Neither found a fault in the log. A similar test found one in `AdoptState`.
- We removed twelve safeguards one at a time (each sync on the commit, snapshot and restart paths, the write to both files, the read-back, the overwrite check and the rule for reusing a file). Removing the sync of background padding at first failed no test, because no frame crossed the old end of the file. The workload now has such a frame, and all twelve removals fail.
- Four fuzz targets ran for three minutes each, 10 million inputs in all, and found nothing.
- With full-size padding the crash tests took over eight minutes under the race detector. They now use 4 KiB.
