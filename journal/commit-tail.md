# The tail of the commit

## Problem

Most late starts of a burst wait for the disk, not for a peer. The target was half the late share of a plain group-commit `fdatasync` server. One slow flush delays every request behind it, so overlapping or repeating commits looked promising. **Neither helped, and the target is missed.** The format is unchanged.

## Method

`tools/compare-commits` (added in 5befd1c and 512cd55, removed in 9110402) runs each strategy in one process, at 500 records a second, open loop. The strategies take turns in slices of 1 s that start together on all machines. A record is late 10 ms after its scheduled arrival. The machines are 80 virtual machines of 2 cores, with one virtio queue, a write-back cache and no FUA. One directory is on ext4 without a journal; the other is on ext4 with a journal, on a loop device above the first. Each cell gives the late percentage of three consecutive thirds of the run, each of about 130,000 records.

## Strategies

| | No journal | Journal, loop device |
|---|---|---|
| Plain: buffered write, `fdatasync`, group commit | 0.025, 0.038, 0.038 | 0.074, 0.070, 0.109 |
| The same with `O_DIRECT` | 0.034, 0.024, 0.036 | 0.097, 0.076, 0.058 |
| Overlapping: up to 8 direct commits, in separate files | 0.026, 0.022, 0.043 | 0.056, 0.048, 0.085 |
| Hedged: another copy, in another file, every 2 ms | 0.020, 0.034, 0.037 | 0.100, 0.068, 0.151 |
| Direct write without a flush (not durable) | 0.004, 0.007, 0.015 | 0.013, 0.022, 0.016 |
| No I/O | 0.002, 0.007, 0.015 | 0.003, 0.021, 0.001 |

A second set, on 36 other machines without a journal, had about 85,000 records per third:

| | Late % | p50 µs | p99 µs |
|---|---|---|---|
| Plain | 0.043, 0.036, 0.013 | 526 | 1,362 |
| `O_DIRECT` | 0.067, 0.012, 0.039 | 516 | 1,380 |
| Overlapping | 0.031, 0.030, 0.004 | 513 | 1,361 |
| Plain, with idle-priority threads that keep both processors from halting | 0.011, 0.026, 0.024 | 426 | 2,708 |

Overlapping gained 9%, 25% and 32% in the three comparisons, each within the spread of the thirds. Even if that is real, it is not a factor of two, and it would cost a new format: several frames in flight break the rule that tells a torn tail from corruption. Spinning burns two cores and doubles p99.

## How stalls correlate

When a commit had run for 2 ms, a probe started a read, and a write and a sync, on other files.

| Commits over 10 ms | No journal | Journal |
|---|---|---|
| Count | 12 | 27 |
| The probe's timer itself fired over 3 ms late | 6 | 7 |
| The probe's write ended 2 ms before the commit | 10 | 16 |
| The probe's sync did | 4 | 4 |

A second sync won in 8 of 39 stalls. Two causes fit this. Linux keeps one flush in flight per hardware queue, and without FUA every durable write needs a flush, so the copy queues behind the original. And in a third of the stalls even a timer was late: the virtual machine itself was not running. Lateness also belongs to machines: 3 of the 80 had 26% of the late records.

Hedging could still pay on a device with FUA or several queues, or across two disks. We had none to measure.

## The daemon beside the floor

`benchmark-local --suites late`, with a one-host daemon on each of 48 machines of 2 cores, without a journal. Each figure covers 528,000 allocations.

| | Late % | p50 µs | CPU µs |
|---|---|---|---|
| Floor server | 0.147, 0.135, 0.056 | 568, 608, 597 | 354, 370, 362 |
| Commit 4aa8a3e | 0.220, 0.125, 0.096 | 671, 716, 707 | 406, 438, 426 |
| Commit 146149e | 0.183, 0.171, 0.079 | 711, 763, 720 | 450, 488, 472 |

The daemon is at 1.2 to 1.4 times the floor, as before within the noise.

The floor was 0.03% on one set of machines and 0.15% on another, against 0.25 to 1.0% in earlier fleet runs. Only a floor from the same run means anything.

## Beside a busy disk

`benchmark-local --suites late --busy-disk`, mean late percentage of three machines of 2 cores, three runs:

| | No journal | Journal, loop device |
|---|---|---|
| Floor server | 14.4, 14.3, 13.8 | 14.6, 12.0, 11.5 |
| Daemon | 15.0, 14.9, 13.9 | 15.4, 12.3, 13.7 |
| Real-time I/O class (mq-deadline) | 14.7, 14.7, 14.6 | 19.6, 18.0, 15.5 |
| `nice -10` | 13.0, 13.4, 12.8 | 14.2, 13.1, 12.9 |

A priority reorders the guest's queue, but a flush also covers what the other writer has already put into the device's cache. The real-time class did harm on the loop device. No I/O setting ships. **The latency target (`io.latency`) was not measured:** the kernel lacks `CONFIG_BLK_CGROUP_IOLATENCY`, and binds the I/O controller to cgroup version 1, which also rules out `io.cost` and `io.weight`. Throttling every image pull by default, untested, is not something to ship.

## Beside busy containers

Eight busy loops on 2 cores, in a cgroup with 2,048 shares (requests of 2 CPUs). The daemon is in a sibling. Three machines, three runs:

| The daemon's shares | Late % | Late %, with a time slice of 100 µs | p50 ms | p50 ms, short slice |
|---|---|---|---|---|
| 102 (100m) | 90, 94, 99.6 | 96, 92, 94 | 67, 72, 84 | 98, 99, 106 |
| 1,024 (1 CPU) | 1.0, 0.27, 0.50 | 2.2, 0.20, 0.60 | 1.3, 1.5, 1.5 | 1.1, 1.4, 1.3 |
| 10,240 (`CPUWeight=1000`) | 0, 0, 0 | 0, 0, 0 | 1.4, 1.4, 1.7 | 1.0, 0.9, 1.2 |
| 102,400 | 0, 0.10, 0 | 0, 0.17, 0 | 1.3, 1.6, 1.4 | 0.9, 0.6, 0.8 |

The unit has `CPUWeight=1000`, in the root slice, where it is a sibling of the containers' slices. These runs set the shares directly, without systemd. The short slice (`sched_setattr`) improves the median but not the late share, so it was left out.
