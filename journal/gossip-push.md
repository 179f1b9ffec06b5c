# Pushing changes

## Problem

Every host has to learn every grant, within 3 s and 10 kB/s. A deploy burst makes about 2,000 grants in a second, and tests run 1,800 daemons on 32 cores, so frames per host matter more than bytes.

All figures are **simulated**: `BenchmarkGossip` in `internal/protocol/overlay`, with 900 + 600 + 300 hosts, 80 ms round trips between sites, and 50 grants a second on random hosts for 10 s. Each is the worst of three random seeds; virtual time makes alternation unnecessary. Bytes include framing and TLS records, not heartbeats. Convergence is from the last grant to the last host.

## What each change gained

| Version | Convergence | Bytes per host and grant | Frames per host per s |
|---|---|---|---|
| Leading-edge throttle, fixed 400 ms (`c25f27f`) | 3.25 s | 155 | 14.6 |
| Only: 100 ms on gateways | 2.45 s | 155 | 14.8 |
| Only: interval drawn from 200 to 600 ms | 1.81 s | 117 | 13.8 |
| **Both (chosen, `96869c1`)** | **1.41 s** | **117** | **14.5** |
| Both, and a host's own grants after 20 ms | 1.18 s | 117 | 14.8 |
| Both, but a duplicate received from a neighbour does not cancel the push to it | 1.46 s | 188 | 15.4 |
| No pushes: summaries every 400 ms, and pulls | 1.87 s | 397 | 57.6 |

**Wrong guess.** We expected about 1 s from the fixed interval, assuming random phases. But a leading-edge throttle synchronizes the fleet: the first change reaches every host within milliseconds, all flush together from then on, and each hop costs a whole interval. Neighbours also send each other the same record at the same instant, which is why randomizing saved a quarter of the bytes too.

Flushing a host's own grants early was not taken: it gains 0.2 s, and would make a donor's frame rate follow its grant rate in a burst, on the hosts whose CPU is on the latency path. The gateway interval has a cost in small fleets: with 90 hosts, of which up to 24 are gateways, a burst sends 26 frames per host and second.

## The interval

| Mean interval | Convergence | Bytes per host and grant | Frames per host per s |
|---|---|---|---|
| 100 ms | 0.33 s | 141 | 50.1 |
| 200 ms | 0.77 s | 126 | 27.7 |
| **400 ms** | **1.41 s** | **117** | **14.5** |
| 800 ms | 3.46 s | 113 | 7.4 |

No allocation waits for gossip, since a grant travels in its reply. So the choice is the longest interval that leaves a second of the 3 s for redialing. At 2,000 grants a second it gives 1.74 s, 92 bytes and 15.2 frames.

## Large changes

A batch above a limit is announced by a summary and pulled once. The first limit, 2,048 records, was too low: a real run of 30 daemons with 100,000 ranges, in which each departure moves about 3,000 scattered ranges, sent 23 kB/s per host. A pull transfers whole buckets, and scattered records touch most of them. Bytes per host in `BenchmarkLargeChange`:

| Limit | 4,000 records | 16,000 records |
|---|---|---|
| 2,048 | 211 kB | 635 kB |
| **8,192** | **112 kB** | 611 kB |
| 32,768 | 112 kB | 449 kB |

A queued record takes about 170 bytes (calculated), so the last row would cost 5.5 MB of a 30 MB budget.

While a ring fragmented, growing the record list of each push made a fifth of a daemon's garbage. Allocating it once cut the bytes allocated in the 4,000-record benchmark, setup included, from 231 to 191 MB in each of three alternating runs. Its effect on resident memory was not measured alone.

## Lower bound

A grant holds about 52 bits (20 of position, 6 of length, 22 for two of 1,800 hosts, 4 of version), and each host must receive it once: 6.5 bytes. We send 117, 18 times that. A factor of 3 is the flood, in which each link carries a record once; the other 6 is mostly two 13-byte identities per record in a small batch.

Neither was pursued. A spanning tree would remove the first, but causal delivery needs every link that carries a poll to be up to date. Per-link identity dictionaries would remove much of the second, for a table per link. The budget holds up to 85 grants a second, and `go run ./tools/simulate scale --hosts 1800` sent 250 B/s per host at 40,000 starts a minute on a freshly founded fleet.
