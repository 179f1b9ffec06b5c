# The testbed: load generator and history checker

The testbed and its checker were written by a model that did not write the product, from the promises and the public interfaces. Figures below come from one 32-core VM that was running other builds and benchmarks throughout (load average 40 to 400), unless stated otherwise. They compare alternatives; they are not the product's figures.

## The load generator was measuring itself

Latency counts from the scheduled arrival, so every request records its own send lag. The first burst (450 daemons, 25,000 starts in 1 s) showed a median lag of 4.1 ms, and 4,265 of 19,081 late starts were late only because of it.

**A higher priority for the driver** (nice -15, commit 9355c83). Three alternating runs of 33,500 starts in 1 s gave a p99 lag of 762, 7,271 and 729 ms before, and 479, 477 and 330 ms after. The machine was so overloaded that this shows only the direction. The guess that priority alone would be enough was wrong: the kernel groups processes by session, so it only helps against the testbed's own daemons.

**A goroutine per connection against epoll loops.** A profile put 29% of the driver's time in the Go scheduler and 13% in futex calls: each request woke a goroutine to send and again to receive. Commit d287a7e replaced that design (last present in 9355c83) with one epoll loop per four cores, which gets events 100 ms early and sends them from a timerfd. Alternating runs, 60 daemons, 30,000 starts a second for 3 s:

| | Driver CPU per request, µs | Lag p50, ms | Lag p99, ms |
|---|---|---|---|
| Goroutine per connection | 96, 96, 91 | 1.51, 1.03, 0.88 | 33, 23, 40 |
| Epoll loops | 71, 67, 64 | 0.13, 0.20, 0.36 | 11, 12, 30 |

The estimate had been 25 µs. What remains is mostly `epoll_wait`, `write` and `read` (44%); parsing is 5%. At 100,000 starts a second the driver therefore needs about 7 of these cores, so the full burst belongs on several machines. There (36 machines, 1,800 daemons, before this change), the median lag in the burst was 0.27 ms and p99 14 ms.

HTTP pipelining was not built. The daemon answers a connection in order, so one start that waits for a peer would delay those behind it.

## Many daemons per core

400 daemons on 12 cores, a burst of 13,500 starts in 3 s, three alternating runs, each setting alone:

| Daemon setting | Burst p99, ms | Late share, % | CPU per daemon, % of a core |
|---|---|---|---|
| Default, 4 processors | 102, 21, 153 | 34, 3.0, 58 | 0.87, 1.05, 0.88 |
| `GOMAXPROCS=2` | 108, 17, 28 | 29, 2.4, 6.5 | 0.82, 0.84, 0.80 |
| `GOMAXPROCS=1` | 23, 19, 18 | 3.6, 1.6, 2.7 | 0.76, 0.69, 0.81 |
| `SCHED_BATCH` | 209, 19, 109 | 46, 2.9, 21 | 0.85, 0.97, 0.79 |
| Timer slack of 1 ms | 10, 16, 28 | 1.0, 1.5, 2.7 | 0.74, 0.77, 0.76 |

The testbed sets `GOMAXPROCS=1` above 8 daemons per core. Timer slack did as well, but cannot be set through the environment. The two together were not tried.

A cold start of 1,800 daemons on the one machine collapsed: handshakes timed out, daemons dialled harder, and the load average reached 7,000. The overlay has since gained congestion control. The testbed made it worse: it killed 16 daemons at a time and waited for each exit, so a run with a 3-minute limit held the machine for almost 10. It now signals every daemon first.

## Partitions

nftables in a private namespace costs two hash lookups per packet, whatever the number of hosts, and drops on input so that the sender sees no error. The proxy needs only Go, but cannot drop a TCP handshake, and each connection costs it two descriptors. Both are kept: the demo must run without `nft`, and some machines lack it.

## What the checker got wrong

The checker reports only what a history proves. Fault runs at 90% fill exposed three false alarms, each now a test:

- **A donor that was empty in between.** The proof of a needless refusal used only the samples on each side of the 2 s. A donor had 11 free addresses before and 7 after, with an unchanged grant counter, but 0 in the samples between. The bound now uses every consecutive pair, from both ends.
- **A wipe during an unfinished reboot.** With fsync taking 20 s, a daemon had not recreated its runtime directory when its disk was wiped. The checker called its allocations lost, although no copy existed.
- **A suspended host in a split site.** It may not ask for space until it is admitted again. The refusal promise exempts such a host. The checker counts its refusals separately only if the daemon gave that reason and the history shows a site without a certain quorum.

The same runs showed refusals that remain violations: with fsync taking up to 0.7 s, a restarted host with 10 to 19 free addresses granted none for about 6 s while others refused (`bench faults --hosts 30 --fill 0.9`, seeds 6 and 8). The cause is not known. The same seeds showed none on tmpfs, or on the disk once it was idle; those reruns used later builds, so they do not show that the fault is fixed.

Equal digests cannot decide convergence under load, because the ring keeps changing. So the driver reads the rings twice, 5 s apart, if no digest was seen on every host within 30 s. An address that two hosts each give a constant but different owner is a violation.

## History size

One machine's share of a run (18 hosts, 6,433 requests), compressed with Zstandard:

| Encoding | Bytes per request |
|---|---|
| JSON rows | 18.8 |
| JSON columns, in batches of 500 | 12.9 |
| Varint columns, in batches of 500 | 14.0 |

JSON rows were kept, so that a shard is an ordinary history that `zstdcat` and `jq` can read. A run of 728,000 requests on 36 machines took 19.7 MB with its samples and final listings. Two million requests extrapolate to about 60 MB.

Recording each release before it is sent would add 50% more records. Instead a shard holds a watermark every 5 s, before which every request is recorded. Holdings in a truncated shard end at its last watermark, and a resumed driver derives the unrecorded requests from the trace.

## Fragmenting a ring

The first `fragmented` preset gave each claim to a random host of the fleet. That makes 61% of them exports: about 1,400 quorum writes a second at 1,800 hosts (calculated). Claims now stay inside the owner's site. 90 daemons on a /12 then completed 60,000 claims at the full fleet's rate of 2,250 a second, and had 116,176 ranges. Three times that rate on 30 daemons, on an overloaded machine, failed 80% of the claims.

That run also failed the final convergence verdict: hosts were still returning fragments 30 s after the load had ended, so no digest was common to all. The checker was left as it was, and returns now end soon after a host's last release.

90 daemons on tmpfs, one departure and five restarts, one run each. The last two ran at a load average of 90 to 100 on 32 cores; 5,118 and 1,559 of their claims timed out, some after more than 2 s, which failed the refusal verdict. A daemon uses about 10% of a core during the claims.

| Version, starts a minute | Ranges | Final convergence | Mean kB/s per host | Resident MB, median / maximum | Restart ms, median / maximum |
|---|---|---|---|---|---|
| Before, 2,000 | 116,176 | failed | 5.9 | 28.3 / 30.0 | 99 / 249 |
| After, with 30 returns a second instead of 80, 40,000 | 112,598 | passed | 6.9 | 28.1 / 32.0 | 542 / 730 |
| The same again | 115,094 | passed | 6.5 | 27.8 / 28.9 | 418 / 573 |

## 17,600 hosts on 140 machines

**The question for these machines:** does the design that passes with 1,800 daemons on 32 cores keep its promises and its cost per host with 16,000 founders and 1,600 joiners? One machine has neither the memory nor the cores for them. For 36 machines, the question is how many starts starve in `mass-failure` with round trips of 30 to 80 ms and spare cores. 125 machines of 8 cores would run 17.6 daemons per core after the joins. With 140, the fullest runs 128 daemons.

Reading the testbed with that size in mind found these faults. Only the figures below were measured, all on one machine.

| Fault | Change |
|---|---|
| Every join and destruction rewrote two files with all hosts, on every machine, in the queue that also applies partitions | Both files are append-only. With 16,000 hosts, a join costs 0.3 ms of CPU time instead of 12, and a destruction 0.02 ms instead of 12. |
| Every machine listed all members every 2 s: 4 MB and about 60 ms of a daemon's CPU time | Three machines of each site do. |
| Joiners went to the machines that the mass failure had destroyed, which a partition still isolated | They avoid those. |
| Partitions on several machines needed the proxy, which relays every byte through the driver | Each machine's nftables drops the packets. |
| Each shard lists every timed record, so the shards grow with machines times records | `--time-every`. Sampling hosts was rejected: one host that misses a heal is the likely fault, and records travel in batches. |
| "Starved in the worst window" was read from the window with the most late starts, which may be another | The report gives both windows. |
| The search for a donor ran once per refusing host, and its quorum test once per candidate | Both run once per site and partition group, and the recipient's site is searched first. |

A synthetic history of `zones-faults` had 1.7 million requests, 950,000 samples, 33,000 refusals and no voter records, which is the search's worst case. The checker was stopped after 7 minutes of CPU time. It now takes 32 s and 1.8 GB. Such a shard compresses to 0.56 MB, or 1.2 MB with a final ring of 131,000 ranges; it lacks the daemons' counters.

The generator's 39 s were left alone: the trace is generated once and copied.

Depots still need one machine. The proxy identifies a caller by its address, and the hosts of a machine share one.
