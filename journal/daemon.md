# The daemon: request path and Go runtime defaults

## Problem

An allocation must be durable within 10 ms while the same process merges rings of 100,000 ranges and writes snapshots. The daemon must also stay under 30 MB and 0.2% of a core, and answer within 100 ms of a restart.

## The request path avoids the event loop

A request calls the allocator and syncs the log on its connection's goroutine. Only a request without local space is posted to the event loop. Its caller stops waiting after 1.7 s (1.9 s at first) even if the loop is blocked, and an allocation that completes later is rolled back. A test blocks the loop and checks that both an allocation and a refusal still return. Sending every request through the loop was not built: it would put each merge in the allocation's tail.

Three faults were found by reading, before any run. Each now has a test that fails without the fix.

- The allocator answers a repeated request in every mode. After a restored disk image, a runtime that repeats ADD with the same ID would have received an address that had since moved to another host, before any peer was asked. Repeated requests and reads now wait for the verification too.
- The store recreates the mirror when it opens, so a kill during that verification made the next start skip it. A marker in the runtime directory now records that it ended.
- An allocation whose sync failed would have been saved by the recovery snapshot, and leaked. It is rolled back, unless another request has returned it since. A release whose sync failed is deliberately not rolled back, because runtimes do not repeat a failed DEL.

## GOMAXPROCS

All figures below come from a shared 32-core machine at a load average of 100 to 400, with its one disk in heavy use. They rank the options. They do not show what the product can do.

A Go benchmark, since replaced by `tools/benchmark-local` ([local-path.md](local-path.md)), 64 callers, thousands of operations a second, three alternating runs:

| GOMAXPROCS | Data on the disk | Data on tmpfs |
|---|---|---|
| 1 | 7.7, 9.3, 6.4 | 13.9, 13.1, 14.5 |
| 2 | 9.8, 12.3, 11.0 | 28.4, 27.1, 26.8 |
| **4** | 9.0, 16.6, 17.1 | 44.2, 30.3, 36.2 |
| 32 (Go's default there) | 8.5, 10.7, 10.3 | 11.1, 12.3, 18.8 |

With one caller and 4 processors, p50 was 30 to 32 µs for a round trip without a write, 63 to 71 µs with a write to tmpfs, and 1,510, 515 and 1,201 µs on the disk. A bare fdatasync, measured some seconds later each time, took 615, 326 and 424 µs. So these runs miss both the target of 1.5 times the floor and that of 50,000 operations a second. The tmpfs figure suggests that the time is spent in the disk and the scheduler, not in the daemon, but only an idle machine can confirm that.

## GOGC

A host with a ring of 102,004 ranges, made by 51,000 real claims among 4 members, was restarted three times per setting, alternately. About 11 MB of each resident figure is file-backed pages, mostly the executable's, which daemons on one machine share.

| Setting | Start to socket, ms | Resident after 1 s, MB |
|---|---|---|
| GOMAXPROCS=32 | 110, 89, 115 | 22.8, 25.1, 23.0 |
| **GOMAXPROCS=4** | 84, 82, 91 | 24.6, 22.5, 20.8 |
| GOMAXPROCS=2 | 83, 68, 64 | 20.6, 20.3, 20.1 |
| 4 processors, GOGC=50 | 114, 119, 134 | 21.2, 21.0, 22.0 |
| 4 processors, GOGC=25 | 195, 127, 118 | 20.1, 20.2, 19.9 |

A lower GOGC saves 1 to 3 MB and costs the restart target, so the default stays. Two processors are smaller and start sooner than four, but lose about a quarter of the throughput. The default is 4 processors.

Hosts that only watched the 51,000 grants reached 24 to 25 MB. The donor of all of them reached 34 MB, and the host that then held 51,000 allocations 56 MB. `GET /v1/ring` streams its 8.8 MB from a copy of the ring, and still raised a host from 25 to 30 MB. An idle host with three links used 0.07% of a core. The HTTP server's `Date` header is off, because it needs a goroutine that wakes every second.
