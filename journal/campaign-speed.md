# The speed of a campaign

## Problem

The release check needs five million fresh schedules. An hour of 32 cores allows 23 ms of CPU time for each. A schedule has grown from 2,300 to 11,000 events, and took 44 to 48 ms with four goroutines, but about 68 ms with 32.

The schedules, the checks and the shipped encoding had to stay the same. **The goal is missed:** 32 cores run about 530 schedules a second, so five million take about 2.6 hours.

## Processes and compiler options

`campaign --count 5000` on an otherwise idle virtual AMD EPYC machine with 32 cores. The first two rows (10db76b) alternated with the others (that commit and the change of 800fe03). Every run had the same 56,153,458 events.

| Design | Seconds | CPU per schedule, ms | Decision |
|---|---|---|---|
| 32 goroutines, `GOGC=1000` | 13.6, 13.0, 12.3 | 69, 69, 66 | Replaced |
| 32 goroutines, collecting only at 6 GiB | 34.5, 12.8, 11.6 | 123, 68, 62 | Rejected: the system time rises. In the first run the virtual CPUs waited for physical ones. |
| 32 processes with `GOMAXPROCS=1` and `GOGC=1600` | 9.4, 10.9, 9.0 | 56, 61, 54 | Chosen |
| The same, with profile-guided optimization | 9.0, 10.5, 8.3 | 53, 60, 50 | In `make campaign`. Profiling and compiling take about a minute. |
| The same, and `GOEXPERIMENT=sizespecializedmalloc` | 10.6, 11.2, 9.5 | 62, 63, 57 | Rejected |

In one process, all cores share the allocator's central lists and stop for each garbage collection. Processes have another advantage: a stack overflow names its seed, and the campaign continues.

## Changes to the code

These ran on a busy machine. To see the same noise, the builds shared one core for seeds 1 to 100, on three cores at once. Each row is relative to the code without that change. For the kept changes, the hashes of the traces and counters of seeds 1 to 300 are identical.

| Change | CPU time saved, % | Decision |
|---|---|---|
| No closure per scheduling of a task, no temporary headers per copy of a set, and decoded inventories on the stack | 2.6, 2.3, 2.6 | Kept |
| A queue for events without a delay, and events allocated in batches | 1.6, 2.3, 1.9 | Kept |
| The overlay's maintenance sorts only its surplus dials, and counts handshakes only if a dial is due | 2.4, 2.9, 2.3 | Kept |
| The simulator's message index parsed without CBOR | 0.0, 0.2, 1.0 | Rejected |
| One allocation less per frame | -0.2, -0.5, -0.4 | Rejected |

Huge pages for the heap, and collecting only between schedules, showed no gain above the noise: 52 to 60 ms against 54 and 62 ms.

## Why it ends there

We expected a few hot spots, such as formatting or invariant checks. The profile is flat instead. CBOR took 28% and memory allocation 18%, which overlap; the checks after each event took 8%, and the event queue 3%. A handwritten codec was not built: even one that cost nothing would leave about 40 ms, and it would replace a well-tested parser of every peer's input.

## Idle CPU of a daemon

We suspected the protocol's periodic timers. In the simulator, an idle host has one event a minute, or 11 on average with a fence hook in a cluster of 12. The `idle` suite of `benchmark-local` configures a hook, and the first two voters of a site run it about every 5 s to [detect mistaken reports](evidence-identity.md). The suite measures one of three hosts, so its result depends on whether that host is such a voter.

Five clusters each, for 50 s on a busy machine, in % of a core:

| | cc51cfe | With the periodic hook calls |
|---|---|---|
| Without a hook | 0.030, 0.038, 0.040, 0.043, 0.051 | 0.031, 0.041, 0.042, 0.044, 0.048 |
| With a hook | 0.028, 0.030, 0.034, 0.036, 0.037 | 0.041, 0.042, 0.058, 0.082, 0.099 |

The calls are a safety rule, and their cost falls mostly on two hosts of a site, so they stay.
