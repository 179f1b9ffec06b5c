# The HTTP server, and CPU time per request

## Problem

fasthttp needs our own router, body limits and a patch for Docker's empty `Host` header, and nothing had shown that it was worth them. CPU time per request had also grown from 41–46 to 53–59 µs, against a target of 45.

All figures are from `benchmark-local --suites socket --held 600` on 32 virtual cores that ran nothing else. The builds of one table alternate within each of three runs.

## fasthttp or net/http

Commit a018c44 serves allocations and releases with `net/http`, and b01f674 removes it.

| | `net/http` | **fasthttp** |
|---|---|---|
| One caller, p50 µs | 354, 334, 393 | 322, 295, 346 |
| One caller, p99 µs | 784, 619, 720 | 900, 535, 659 |
| One caller, context switches | 7.0, 6.9, 7.6 | 3.9, 3.8, 4.0 |
| 64 callers, p99 ms | 4.7, 4.1, 4.4 | 3.8, 3.4, 3.3 |
| 64 callers, CPU µs | 71, 64, 69 | 53, 49, 50 |

fasthttp stays. The extra switches probably come from the goroutine that `net/http` starts for each request to watch its connection.

## CPU time

The profile is flat: the kernel has 28%, and no function has over 5% by itself. Each row is a separate benchmark with 64 callers, and includes the rows above it. Other work landed between the sessions.

| Change | cc51cfe, µs | With it, µs |
|---|---|---|
| Deadlines that move a timer only when it fires, a poll without allocation, fewer clock readings; less the cost of the new [arrival clock](arrival-deadline.md) | 55, 49, 52 | 53, 49, 50 |
| One timer for all callers that wait for a flush | 58, 53, 53 | 54, 50, 50 |
| Three processors instead of four | 55, 56, 53 | 48, 48, 43 |

**The target is met in only one run of three.** Another benchmark of the last row, whose first two runs lost CPU time to other virtual machines, had 62, 51 and 40 against 71, 60 and 47.

The last change is a trade-off. Measured by itself, it took the CPU time from 54, 50, 50 to 53, 45, 46 µs. But throughput fell from 46, 54, 52 to 38, 46, 46 thousand a second, and p99 at that load rose from 4.7, 3.7, 3.4 to 5.7, 4.6, 4.1 ms. We accepted that because a host's peak is 500 starts a second; `GOMAXPROCS=4` undoes it.

| | cc51cfe | All three changes |
|---|---|---|
| One caller, p50 µs | 342, 378, 300 | 359, 329, 290 |
| Restart with 100,000 ranges, ms | 79, 86, 82 | 73, 75, 76 |
| Idle CPU over 30 s, % | 0.06, 0.07, 0.11 | 0.10, 0.08, 0.10 |
| Idle CPU over 10 s in the disturbed benchmark, % | 0.09, 0.14, 0.07 | 0.18, 0.24, 0.15 |

Idle CPU time may have risen. Six daemons of each build on another machine showed no difference (0.019 to 0.021%), and we found no cause.

## Queued connections on a cold daemon

After a pause, a host finds about 350 new connections, whose requests all wait for space. Each costs 7 page faults, 3 of them for its stack. The stack doubled up to three times, and each copy walks all its frames. Growing it once, before the first read, took the median from 135 to 109 µs per connection (12 alternating runs on a noisy machine; 97–160 against 93–149). The page faults did not change. A smaller stack would need 2.5 kB less in the frames of the request path, and was not built.

## What failed

Yielding before each flush, so that more callers join it, cut device requests from 0.13 to 0.10 per request, but not the CPU time (56, 52, 51 µs against 54, 50, 50). On a starved machine it would also delay every flush.
