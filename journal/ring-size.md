# Keeping the ring small

The target is a level ring of at most 10 ranges per host after a week, and a ring of 100,000 ranges that shrinks as containers end. Figures are simulated unless marked, with `tools/simulate-space`.

## The week

A week of 1,800 hosts has 403 million starts, and 100 s of that fleet took 6 minutes to simulate. So the week runs at 1/16 scale: 113 hosts on a /16, 25 million starts and 528 departures, with all the shipped protocol code. A start that the host can serve skips the event loop and the fsync. The steady workload alone hardly fragments anything, so every 6 hours a ninth of the hosts start 500 containers each, with Pareto lifetimes. Their survivors pin fragments. A larger fleet has the same load per host, but has not been run for a week.

Ranges per host, one run each:

| Variant | Fill | 12 h | 24 h | 36 h | 48 h | 72 h | 96 h | 120 h | 144 h | 168 h |
|---|---|---|---|---|---|---|---|---|---|---|
| Coalescing, but no returns | 50% | 4.8 | 7.3 | 9.1 | | | | | | |
| With returns, but no preference for adjacent owners or overlay neighbors | 50% | 2.8 | 3.3 | 3.6 | | | | | | |
| With both | 50% | 2.5 | 3.3 | 3.0 | 4.3 | | | | | |
| The same, with reserves of mean/6 (commit d714654) | 70% | 7.2 | 10.0 | 9.4 | 11.4 | 11.1 | 10.2 | 9.9 | | |
| Small gaps last (chosen, commit 5f87125) | 70% | 4.5 | 6.1 | 6.4 | 6.6 | 8.1 | 7.7 | 7.7 | 8.5 | 7.6 |
| The same | 50% | 2.4 | 2.9 | 3.1 | 3.7 | 3.4 | 3.2 | 3.5 | 3.4 | 3.8 |

Returning unused ranges to the adjacent owner is what makes the ring level. Preferring adjacent donors was expected to matter as much, but its gain is within the noise.

At 70% full the first policy missed the target. A donor filled half of its share from up to 64 spans, which were mostly gaps of a few addresses between its containers, at two ranges each. A request now names the fewest addresses that justify a range: up to 16, halved by each refusal, and waived for urgent demand.

## Shrinking

The `defragment` preset at 113 hosts starts from 62 ranges per host, the density of 112,000 ranges in the full fleet. Seeds 1, 2 and 3, after 3 minutes:

| Returns | Ranges per host | Bytes per host and second | Frames per host and second |
|---|---|---|---|
| 4 per batch, each sent when its consent arrives (commit 3357002) | 4.6, 3.8, 3.8 | 10,711, 11,146, 10,720 | 76, 79, 77 |
| 16 per batch at a quarter of the frequency, in one event | 5.2, 4.7, 4.7 | 5,633, 5,717, 5,642 | 27, 26, 26 |

Many returns are exports, and each quorum write was a site flood when this was measured. Exports of one event share it. On 28 real daemons the ring went from 1,674 to 135 ranges in 90 s.

Every host receives every return, so the rate limit is fleet-wide: it was 80 a second in these runs. Returns are paid for by releases, four for each. Without that rule, an import would be followed by minutes of traffic in a fleet that should be idle.

## Stopping when the load stops

`fragmented` and `defragment` failed the convergence verdict on real daemons: returns continued for minutes after the last release, so no digest was common to all hosts. Returns now happen only within 8 s of a release. That is inside the 30 s reuse delay, so a handover proposal lists the delayed addresses and the recipient delays them again. A token bucket replaced the interval between batches, which was 6 minutes at 1,800 hosts.

| Variant | `defragment`, 113 hosts: ranges per host after 1 minute | `fragmented`, 450 hosts, one run: bytes per host and second | Its 30,100 ranges after 1 minute |
|---|---|---|---|
| Before | 41, 39, 39 | 3,515 | 28,948 |
| 80 a second, bucket of 2 minutes (commit c5e8af8) | 7.0, 6.7, 6.6 | **16,369** | 21,544 |
| 30 a second, bucket of 20 s (commit f76a942) | 36, 36, 35 | 4,540 | 28,886 |
| 50 a second, bucket of 20 s (chosen) | 20, 19, 19 | 7,062 | 27,838 |

Batches are smaller now, so a large ring shrinks more slowly in the long run: `defragment` at 450 hosts lost 4,800 ranges in a minute, against 1,200, 6,700 and 8,600 in the first three minutes before. It was not run at 1,800 hosts. On 30 real daemons with `--duration 30s`, both presets pass the convergence verdict, and `defragment` goes from 1,832 to 76 ranges. The week was repeated for 12 hours only: 4.3 ranges per host at 70% full, against 4.5.

## CIDRs, and shrinking while idle

Routers hold CIDRs, and a range was about three. The rules above for returns are replaced: grants are aligned blocks, a host also returns a CIDR to the owner of its other half, and returns need no release. Simulated, one seed each. The week runs had 30 times rarer reports of small changes, to finish sooner.

| Variant | Week at 50%: CIDRs per host after 18 h | At 70%, after 12 h | `defragment`, 225 hosts: ranges, CIDRs after 5 minutes |
|---|---|---|---|
| Aligned grants and returns | 5.0 | 10.6 | 9.7, 22.1 |
| That, and allocation from the range with the most containers (chosen) | 4.6 | 7.5 | 8.3, 15.5 |

Allocating the lowest address put long-lived containers into whichever small fragment came first. With the chosen variant, a week at 50% had 4.1 to 5.7 CIDRs per host, 4.6 on average, from hour 30 to hour 120. At 70% it had 9.8 to 11.5, 10.6 on average, from hour 30 to hour 90, against a target of 10. Neither ran the whole week.

With the per-host return rate of 1,800 hosts (225 hosts, and an eighth of the fleet's rate), 63 ranges per host fell below 10 within 3.2 minutes of the last release under load, and within 2.2 minutes without any. The rate is 250 returns a second, against 50.

The first version gave each host its own 5 s timer. The ring then never stood still, and a mass join of 300 hosts failed to agree within 30 s. Rounds now wait for 2 s without a ring change, which synchronizes the hosts without a shared clock.
