# Start-up of the CNI plugin

## Problem

The target for a whole ADD is 1.25 times an empty Go executable. At 3.5 ms for that executable, 0.9 ms must cover package initialization, parsing, one socket round trip and one fdatasync.

All times are medians from spawn to exit, with the variants run alternately, in three runs. The 32-core machine and its disk were shared with other jobs, so each table gives the load average.

## Libraries

Minimal programs, 200 executions a run, load 6. The JSON programs parse a network configuration and print JSON.

| Program | Time (ms) | Over empty |
|---|---|---|
| Empty | 4.00, 3.89, 3.95 | |
| `syscall` | 4.04, 4.02, 4.00 | 0.07 |
| `os` | 4.22, 4.12, 4.12 | 0.21 |
| `os`, `fmt`, `x/sys/unix` | 4.16, 4.08, 4.16 | 0.18 |
| `os`, `net/netip` | 4.28, 4.23, 4.23 | 0.30 |
| `os`, `gjson` | 4.17, 4.14, 4.11 | 0.19 |
| `os`, `fastjson` | 4.25, 4.13, 4.18 | 0.24 |
| `os`, `encoding/json` | 4.52, 4.43, 4.48 | 0.53 |
| `os`, `net/http`, `protowire` | 5.96, 5.76, 5.82 | 1.90 |

Writing HTTP/1.0 to a raw socket gains up to 1.7 ms, and leaving out `net` keeps the executable static when cgo is enabled. `fastjson` gains 0.29 ms over `encoding/json`; unlike `gjson` it also builds the output and locates syntax errors. `fmt` costs nothing measurable, so it stays.

## Where the time of an ADD goes

The first complete plugin against the daemon, 400 executions a run, load 40 to 70.

| Call | Time (ms) | Adds |
|---|---|---|
| Empty executable | 3.57, 3.56, 3.51 | |
| VERSION: start-up and parsing | 4.14, 4.11, 4.06 | 0.56 |
| Repeated ADD: also the lock and the round trip | 4.92, 4.84, 4.74 | 0.73 |
| New ADD: also the fdatasync | 5.73, 5.61, 5.46 | 0.77 |

That is 1.56 to 1.61 times the empty executable: **the target was missed under this load**.

The floor is a program that imports only `syscall`, sends a fixed request and copies the reply. In one later set of runs (load 65 and above), it took 1.54, 1.50 and 1.66 times the empty executable, and the plugin 1.73, 1.70 and 1.73 times. So no plugin could have met the target there: waking the daemon and the busy disk used the whole budget.

## Changes tried

Each gain is against the row above. The last three rows were measured on repeated ADDs at higher load, where differences of 0.1 ms are noise.

| Change | Gain (ms) | Kept |
|---|---|---|
| `//go:debug containermaxprocs=0, updatemaxprocs=0` | 0.01, 0.04, −0.05 | No. A wrong guess: the runtime reads the cgroup files regardless. |
| `//go:debug decoratemappings=0` | −0.03, 0.00, 0.07 | No |
| Open the lock file without `os.OpenFile`, which starts the poller | 0.07, 0.00, 0.02 | Yes |
| Stop reading at Content-Length instead of waiting for the close | −0.02, 0.10, 0.20 | Yes |
| Read the reply with `RawSyscall` | 0.16, 0.07, 0.07 | No: it needs `unsafe`, and the gain is within the noise |
| Run in `init`, on the locked main thread | −0.15, −0.26, −0.30 | No |

Page faults, as the median of 21 executions, depend less on load: 318 for the empty executable, 345 for the floor, 410 for the first plugin and 395 with the two kept changes. The 50 above the floor are spread over first uses of heap size classes and data pages, with no single large source.

## On an idle machine

`make benchmark BENCHMARK_FLAGS='--suites plugin'` times the floor beside the plugin. In eight runs without steal time, the floor took 1.31 to 1.45 times the empty executable, and the plugin 0.55 to 0.75 ms more. So no change to the plugin alone can reach 1.25 there. Three more variants were built from temporary patches, and none was kept. Each cell has the three of six alternating runs with the least steal time.

| Variant | Unchanged (ms) | Changed (ms) |
|---|---|---|
| Prefault 128 KiB of heap with one `MADV_POPULATE_WRITE` | 3.94, 4.16, 4.09 | 4.01, 4.15, 4.05 |
| No lock file (unsafe, an upper bound) | 3.94, 4.16, 4.09 | 4.22, 4.00, 4.17 |
| Busy-wait for the reply | 4.84, 4.29, 4.90 | 6.67, 5.26, 5.60 |

`go test ./test/containers -run '^$' -bench PluginProcess` repeats the comparison with the empty executable.
