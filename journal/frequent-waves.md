# Frequent waves

**Problem.** Under load the root started one wave a second, and each level of the tree held a push for up to 250 ms. A record took 0.8 to 1.1 s to the last of 1,800 hosts. The target is 0.2 s, at 1.2 times the processor time of commit 6a547762.

## What a wave costs

A model profiled real daemons, 180 on five cores with one Go processor each, at seven waves and 40 records a second. A wave cost a host about 280 µs, nearly all with a cold cache. The shares are estimates from that profile:

| Step | µs |
|---|---|
| The scheduler and `epoll` | 45 |
| Reading and decrypting | 35 |
| Writing to the children | 45 |
| Decoding and encoding CBOR, also for the log | 50 |
| Merging and the observers | 45 |

So about half is the kernel's and the runtime's price of a wake-up. A push wakes only the sender's ancestors, so it costs a large fleet little.

## Options

Real daemons, with 40 records a second. The times are from 150 daemons with round trips of 2 ms inside a site and 50 ms between sites. The processor time is the mean of 300 daemons without delay or debug logs, beside 6a547762 in alternating runs. Each figure is one run.

| | Last host: median, p99, ms | Processor time |
|---|---|---|
| 6a547762, with every tenth host throttled | 905, 1,365 | 1 |
| Only shorter intervals, with a wave every 140 ms; 180 daemons, beside commit 4c475138 | Not measured | 1.35 |
| A wave every 160 ms, and the savings below (c77c9704, 4d5a3783) | 168, 239; throttled, 205, 310 | 1.35 |
| **Every 270 ms** (565bae77) | 236, 346 | **1.11, 1.08** |

Among 1,800 daemons without delay, the third row had medians of 82 to 111 ms, and 1.41 times the processor time on a quiet machine. **No interval meets both targets behind 50 ms between sites.** We chose the one that keeps the limit on the processor time. The fixed cost of a wake-up stands in the way.

The savings were too small to separate from the noise of these runs:

- A lazy link carries no summary while waves arrive. Its pull started only on a constant ring anyway.
- A wave has a frame with a fixed layout. CBOR's decoding was about 3% of the profile. The log entry is still CBOR, which is 1.5%.
- A map locates checkpoints. Each wave used to search all 2,048.

Not built: relaying a wave before its merge, which saves 0.05 ms a level; a flatter tree; handling frames on the reader's goroutine, which would help most with several processors. The cost with routes in the kernel was not measured.

## Overload

| `mass-failure`, 300 daemons on five saturated cores, one seed and one run each | Starved | Refusals; needless | Processor time, % |
|---|---|---|---|
| Before c77c9704 | 5.2% | 597; 253 | 0.95 |
| A wave every 160 ms | 19.2% | 1,180; 554 | 1.02 |
| Every 270 ms, and one a second on a saturated machine | 6.5% | 615; 415 | 0.86 |

The last row also has other changes, to refill above all.

**Wrong guesses.**

- We expected overloaded hosts to batch the frames by themselves. With pushes every 5 ms, the hosts next to the root fell behind in the simulated mass failure, and 7 of 10 seeds needed over 4 s to converge, against 3 before. Each wave now grants 12 quick pushes, so a late ancestor receives fewer.
- An interval in proportion to a wave's size does not follow the load: it stays at its minimum until the rate exceeds a full wave a second. The pace follows the rate of records instead.
- That rate did not show saturated processors, so hosts also watch their own timers. At first only the root did; see below.

## Among 16,000 daemons

One run of `zones` on 1a9b86d6, on 140 machines with 15% steal time and 30 to 80 ms between sites, **was worse than 6a547762**, which had run at 11% and without delay:

| | 6a547762 | 1a9b86d6 |
|---|---|---|
| Last host: median, p99, s | 2.3, 7.5 | 3.2, 16.4 |
| Processor time, % of a core | 0.75 | 1.21 |
| Sent, kB/s | 10.9 | 17.2 |

- **The run never had frequent waves (shown).** The root's machine had 44% steal time, so the root counted as saturated, and slowed 130 of its 133 waves in the measured 131 s. Steady load took 1.1 s, as before. The waves now slow down only if two thirds of the root's children report saturation too. On one saturated core, 90 daemons still slowed all 22 waves. No large run has checked this change.
- **One machine made the tail (shown).** It had 64% steal time, and was last for 92% of the records that took over 5 s. No parent helps a host that does not run.
- **The processor time is not explained.** With one wave a second, it was not the waves' rate. On machines with under 10% steal time, hosts used 1.05% without a backup parent and 1.07% with three or more. The two sites with the fewest pulls used 1.12%. The ring ended with 124,600 ranges instead of about 98,000, and a third more records were timed, so more records are a likely part. Frequent waves will add to it.
- **Backup parents cause pulls.** Hosts adopted 22,063 of them. In the worst site a host pulled 13,000 records that it had already, a tenth of what it was sent. Whether they shortened the delay is unknown.

## Checkpoints

2,048 checkpoints would now cover 9 minutes. Beyond the newest 512, a host keeps those whose IDs are multiples of 16, so both sides of a split keep the same ones. After a split of 9 s, the sample of a query could skip past a burst, and hosts pulled 1.8 to 2.6 records for each new one. With the newest 192 waves in the first query of a link, they pulled 1.02 to 1.07 (simulated). A host next to the root has more and smaller entries in its history, so after a long split it may need hashes sooner. That was not measured, and neither was the growth of the log.

## Side effects

The last wave had lengthened the pause between rounds of rewrites by a second, so `quietTime` rose from 3 to 3.5 s. Faster changes would have worsened [N529](bugs/n529-slow-proof-is-discarded.md), which is fixed.
