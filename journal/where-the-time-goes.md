# Where the time goes

**Moves, grants and joins are 1.5 to 3 times as fast as on 6a547762, and records 3 times as fast among up to 1,800 hosts. Among 16,000, records were slower, and a daemon costs more. Most targets are still missed.** Models made these runs.

## The question

After the changes to [grants](order-to-grant.md), [moves](datagrams.md), [waves](frequent-waves.md), [joins](joiner-before-the-ring.md) and [resumed hosts](first-grant-after-a-pause.md), how far is whatever needs a peer from its limit, at full size and with real delays? One machine shows the mechanisms with 130 daemons behind a proxy, but 13 bursting hosts saturate four cores, and it has neither a large ring nor a deep tree. Three runs answer it: the burst with a machine for each bursting host, `zones` with delay between the zones, and `fill-ramp`.

Each ran once, on a seed that was not tuned to, with its own key. Together they cost 292 core-hours. The virtual machines' traffic passes through tunnels, and their speeds differ by up to a factor of 2. No run had a duplicate or a loss.

## Against the targets

A start's limit is a round trip and two syncs, at the medians of the same run's probes. Bold figures miss their target. An old figure in brackets is from [an earlier run](where-the-time-went.md) on other machines, with 11% steal time instead of 15% and no delay.

| Measure | 6a547762 | Now | Target |
|---|---|---|---|
| The burst in a split: starved; late, as a ratio to the floor | 0; 0.95 | 0; **1.86** | 0.05%; 1.05 |
| A start that waits for a grant, in `fill-ramp`, as a ratio to its limit | 3.9 | **2.4** | 2 |
| The same among 16,000 | (31) | **40** | 2 |
| A move inside a site, in `fill-ramp` | 3.8 | **2.3** | 2 |
| The same among 16,000; between machines with under 5% steal | (5.2) | **2.5**; 2.0 | 2 |
| `fill-ramp`: starved at 97%; at 99% full | 1.7%; 37% | **0.31%; 13%** | 0.3%; 5% |
| `mass-failure` on 32 cores: refusals | 3,127, 2,096, 1,586 | **422, 1,466, 1,024** | 0 |
| A record to the last of 1,800 hosts in those runs, median | 0.78, 0.79, 0.86 s | **0.20, 0.22, 0.21 s** | 0.2 s |
| A daemon's processor time in those runs | 0.74%, 0.69%, 0.68% | 0.70%, 0.77%, 0.73% | 1.2 times |
| The same two in `fleet` | 0.98, 1.00, 0.75 s; 0.25%, 0.23%, 0.24% | 0.19, 0.12, 0.14 s; 0.29%, 0.28%, 0.29% | 0.2 s; 1.2 times |
| A record to the last of 16,000 hosts, p99 | (7.5 s) | **16 s** | 1 s |
| A daemon's processor time in that run | (0.75%) | **1.21%** | 1.2 times |
| A joiner's first address among 16,000, median | (0.77 s) | **0.25 s** | 0.12 s |

The runs of `mass-failure --seed 20276` alternated with 1a9b86d6 on one quiet machine, without delay. Their needless refusals were 308, 238 and 0 before, and 0, 20 and 0 after. On seed 60712, commit 4c475138, which precedes the changes, refused 809, 911 and 1,469 starts, against 5,414 (at 13% steal), 674 and 99 for 6a547762. So the seed and the run matter as much as the commit. The runs of `fleet` alternated with 257c41f8 in the same way. A host sent 10.3 to 11.2 frames a second instead of 8.5 to 8.6, and 7 to 11 of 20,170 starts were late instead of 0 to 2.

## The burst, with a machine for each bursting host

`herd-1s-split --fill 0.8 --floors --duration 24s --site-weights 16,11,5 --seed 20271`. 200 machines of 2 cores ran one daemon each, and 32 of 8 cores the other 1,600. The round trips were 2.4 ms inside a site, and 30, 55 and 80 ms between the sites. An fdatasync took 0.66 ms. Steal time was 2% on average, and up to 36%. Commit d4f9256c ran first, and then 6a547762 on the same machines. d4f9256c still started a wave every 160 ms, and lacked the rules for a nearly full site.

| Phase or start | Limit, and how it is counted | d4f9256c: half, 90%, last; or median, p99 | 6a547762 | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|
| Founding | 5 s, for which `init` listens | 7.9, 8.3, 8.7 s | 8.0, 8.3, 8.5 s | Daemons 2%, other 3%, idle 93% | More work: their daemons used 6% |
| Warm-up | 52 s of schedule | 50.8, 51.9, 52.0 s | | Daemons 3%, other 3%, steal 3%, idle 89%; disk 1% | No tail |
| A start in the burst | The floor server: 0.69, 11 ms | 0.86, 16 ms | 0.84, 10 ms | Of 0.95 ms: disk 64%, socket 24%, the driver's lag 7%, handler 4% | Slower machines: 35% steal. Of 27 ms, disk 74% |
| A start that waited for a grant | 3.7 ms | None of 116,035 | None | | |
| A record's spread, median of 30 and of 11 | 0.05 s: a sync and the tree's hops | 0.14, 0.18, 0.21 s | 0.68, 0.71, 0.72 s | Waiting for a wave, and the paths between the sites | No tail |
| Final agreement | The same | 0.29, 0.32, 0.34 s | 2.0, 2.1, 2.2 s | Idle 84% | No tail |

**Wrong guess: we expected the old daemon to starve 1.7% again.** It starved nothing. That figure came from machines with 11% to 19% steal time, so this run does not show what the changes to orders gain in a burst. They made 2,028 grants instead of 1,611, and 3.9 CIDRs per host instead of 3.7.

**The late starts follow the steal time.** The floor runs 2 s after the burst, so the two meet different stalls:

| Steal during the burst | d4f9256c: machines; late; the floor's late | 6a547762 |
|---|---|---|
| Under 5% | 168; 6; 5 | 166; 53; 85 |
| 5% to 15% | 16; 116; 126 | 21; 74; 405 |
| More | 16; 1,976; 999 | 13; 867; 557 |

## zones, with delay

`zones --site-weights 34,27,21,17,13,11,9,8 --seed 20272` on 1a9b86d6, with 16,000 founders on 140 machines of 8 cores. The zones lay in three regions, with 30, 55 and 80 ms between the regions and no added delay inside one. The machines lost 15% of their time to steal, the worst 64%. A bare fdatasync took **0.88 ms** (p99 38), and a round trip inside a zone **3.3 ms** (p99 55). The shares are defined as [before](where-the-time-went.md#the-table). *CPU* is the daemons' measured time, spread over all cores.

| Phase or start | Limit, and how it is counted | Half, 90%, last; or median, p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|
| Founding | CPU 4.4 s | 17.8, 19.7, **23.1 s** | Daemons 22%, other 6%, steal 8%, idle 62%; disk 6%; 8.7 MB/s sent | Slower machines: 35% steal |
| Warm-up | 80 s of schedule; CPU 9.9 s | 79.95, 80.00, 80.02 s | Daemons 12%, other 5%, steal 16%, idle 65%; disk 5%; 1.5 MB/s | No tail |
| Steady load | 10 s of schedule; CPU 0.8 s | 9.96, 10.00, 10.17 s | Daemons 8%, other 5%, steal 13%, idle 73%; disk 3%; 0.5 MB/s | Slower machines: 19% steal |
| Burst | 10 s of schedule; CPU 2.0 s | 10.00, 10.07, 10.67 s | Daemons 20%, other 5%, steal 14%, idle 58%; disk 6%; 2.8 MB/s | Slower machines: 35% steal |
| Mass join | 60 s of schedule; CPU 13 s | 60.0, 60.1, 66.1 s | Daemons 22%, other 6%, steal 13%, idle 56%; disk 5%; 3.1 MB/s | Slower machines: 35% steal, and an fdatasync of 105 ms at p99 |
| A record's spread, median of 18,910 | 0.09 s: a sync, and 80 ms to the root and back | 1.51, 1.90, **3.20 s**; the last at p99 16 s | Waiting for a wave: the root slowed 130 of 133 to one a second | A slower machine: one with 64% steal was last for 92% of the records over 5 s |
| Final agreement | The same | 6.8, 6.9, **7.2 s** | Idle 58% | No tail |
| Local start, 473,784 | 0.88 ms: one sync | **1.94**, 145 ms | Of 3.0 ms: disk 64%, socket 23%, the driver's lag 10%, handler 4% | Slower machines: 53% steal. Of 306 ms, disk 59% and socket 37% |
| Start that waited for a grant, 277 | 5.1 ms | **204**, 830 ms | Of 193 ms: peers 46%, socket 37%, disk 16%, at 39% steal | Of 858 ms, peers 60% and disk 35% |
| Move inside a zone, 6,424 | 5.1 ms | **12.8**, 289 ms | Of 17 ms: peers 76%, disk 15%, socket 6% | Waiting for others: 65% of 497 ms, at 37% steal |
| Move between zones, 1,342 | Up to 86 ms: a round trip there, one to the voters, and 3 syncs | **89**, 511 ms | Of 88 ms: peers 94% | Waiting for others: 73% of 746 ms |
| Joiner's first start, 1,591 | 57 ms without delay: the launch, 5 round trips and 4 syncs | **0.25**, 2.0 s | Of 0.27 s: launch 24%, until it serves 74% | Slower machines: 54% steal |

| Steal in the measured phase | Machines | Round trip; sync, ms | A move between two machines, by the worse one: median, p99, ms | A joiner: median, p99, s |
|---|---|---|---|---|
| Under 5% | 37 | 2.3; 0.62 | 7.1, 31 | 0.20, 0.88 |
| 5% to 15% | 53 | 2.8; 0.81 | 8.9, 79 | 0.22, 0.77 |
| 15% to 30% | 31 | 4.4; 1.5 | 14, 169 | 0.31, 1.3 |
| More | 19 | 10; 5.4 | 39, 558 | 0.69, 4.0 |

The divisions by steal time come from one-off scripts over the histories. The run failed two verdicts:

- **`refusal`:** 33 refusals, 7 of them needless, the slowest after 2.7 s. Twenty were `storage_failed`; a bare fdatasync took up to 1.4 s. The report's examples name a late event loop or a late sync.
- **`daemon_health`:** the driver of one machine, with 44% steal, had not finished when our time limit ended it. Its history covers the whole trace, but its hosts' final allocations and rings are unchecked.

## A nearly full block

`fill-ramp --hosts 1008 --starts-per-minute 54000 --site-weights 10,6 --seed 20273`, with 60 ms between its two sites. The budget allowed 16 machines, not the 35 of [the earlier run](where-the-time-went.md#where-it-breaks). **The old and the new fleet ran at the same time on the same machines,** so both met the same stalls: 9% steal, a sync of 0.74 ms and a round trip of 2.3 ms. Neither refused a start.

| | 6a547762 | 1a9b86d6 |
|---|---|---|
| Starved at 95%; 97%; 99% full, in the worst 10 s of each step, without moves, % | 0.19; 1.7; 37 | 0.10; 0.31; 13 |
| Starts that waited in the worst 10 s at 97%; at 99%, % | 3.4; 49 | 1.7; 27 |
| A start that waited for a grant: median, p99, ms | 14.8, 360 | 9.0, 339 |
| A move inside a site; between sites, median, ms | 14.3; 211 | 8.7; 81 |
| A record to the last host: median, p99, s | 1.30, 2.6 | 0.43, 1.4 |
| Grants | 28,162 | 35,939 |
| CPU per daemon, % of a core | 0.94 | 1.14 |
| Frames per host and second; sent, kB/s | 14.1; 2.4 | 18.6; 3.6 |
| CIDRs per host | 24.8 | 24.6 |

Running both fleets side by side compares better than alternate runs do on these machines.

## What stands in the way

1. **Stalled machines.** Among 16,000, only 0.06% of the ordinary starts wait for a grant, and their own machines have 39% steal, so that ratio measures the machines. A move is at 2.0 times its limit between machines without steal.
2. **A donor syncs twice,** its log and then its marker, and [the two must stay in order](sync-of-a-promise.md). So the least time of a grant or a move is a round trip and three syncs. A grant through a matchmaker without stock needs a second round trip.
3. **At 99% full, a host has 0.65 free addresses.** A quarter of the starts wait, and 13% would [with an ideal placement](order-to-grant.md#what-stands-in-the-way). A median wait of 9 ms puts half of them over the threshold.
4. **A wave costs each host a wake-up,** about 280 µs, so the processor time [limits their rate](frequent-waves.md#options). Among 16,000 the root had 44% steal, and so slowed nearly every wave. [It now asks its children first](frequent-waves.md#among-16000-daemons), which no large run has checked. The hosts adopted 22,063 backup parents and made 185,235 catch-ups, and there were a third more records than in the earlier run. **We did not separate these causes from the higher steal time and the delay,** so we do not know how much of the higher processor time and traffic (17 kB/s instead of 11) the changes caused. The paired run above suggests a fifth more processor time and half more traffic.
5. **A mass failure saturates one machine.** About 5,000 starts there wait for a peer, for 0.8 to 1.2 s at the median (1.3 to 1.5 s before), so their tail passes the deadline. With 225 daemons on five cores, [none is refused](first-grant-after-a-pause.md). We did not trace the 1,800.
6. **A joiner needs two dials in a row,** and most of its seeds are in other regions. Even on quiet machines it takes 0.20 s, against [0.10 to 0.13 s](joiner-before-the-ring.md) with a seed in its own site.
