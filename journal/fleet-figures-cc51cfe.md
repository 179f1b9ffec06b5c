# Fleet figures of the second release

These were measured on commit 483ff5f, shortly before cc51cfe. [The third release](fleet-figures.md) did not repeat the bursts on dedicated machines or the nearly full block at this size. Lists are three runs.

## Bursts

Setup A. 200 hosts start 500 containers each in one second, on top of 40,000 starts a minute. The block peaks at 81% full. The *floor* is the same burst, sent afterwards to a minimal group-commit server on the same machines.

| Bursting hosts | Ringlet | Commit 4aa8a3e | Target |
|---|---|---|---|
| Late, % | 0.08, 0.59, 0.38 | 0.12, 0.37, 0.30 | Half the floor: **missed** |
| Late on the floor, % | 0.08, 0.62, 0.51 | 0.22, 0.26, 0.31 | |
| p50, ms | 0.72, 0.83, 0.80 | | |
| p99, ms | 4.4, 8.2, 6.8 | | |
| Maximum, ms | 22, 48, 34 | | |
| Sent per host of the fleet, kB/s | 2.6, 2.6, 2.6 | 9.2, 9.5, 9.4 | ≤ 4 |
| Largest peak resident memory, MB | 29, 27, 26 | 24, 23, 26 | ≤ 30 |

A floor that does not sync had 0.006% to 0.034% late, so the rest is the disk's tail. [Overlapping and hedged commits](commit-tail.md) did not shorten it.

| The burst coincides with | Late, % | Floor, % | Target: no more than without the fault |
|---|---|---|---|
| A site split | 0.38 | 0.40 | Met |
| A heal | 0.54 | 0.29 | **Missed** |
| 10% of the hosts killed | 0.93 | 0.31 | **Missed:** 0.52% starved; the slowest took 238 ms |

## A nearly full block

Setup B. The block goes from 92% full to a demand of 100.4%, and starts move to another 8% of the hosts every 4 s. The refill policy was not tuned on this workload.

| Measure | Measured | Target |
|---|---|---|
| Starved up to 97% full, % | 0, 0.005, 0.005 | ≤ 1 |
| Starved at 97% to 99%, % | 0.20, 0.34, 0.32 | ≤ 5 |
| Starved above 99%, % | 38, 36, 41 | |
| Needless refusals | 0 of 107, 0 of 104, 0 of 139 | 0 |
| Slowest refusal, s | 1.51, 1.51, 1.73 | < 2 |
| Requests per grant | 1.33, 1.43, 1.40; about 2.4 with the matchmakers' forwards | ≤ 2 |
| Dials per grant | 0.03, 0.03, 0.04 | ≤ 0.1 |
| Sent per host, kB/s | 14, 11, 13; the busiest host 79, 81, 105 | ≤ 20 |
| Sent per site pair, kB/s | 84, 86, 98 | ≤ 100 |
| Peak resident memory, MB | median 26; **at most 34, 33, 34** | ≤ 30 |
| Evidence to reusable space, s | 4.8, 5.5, 5.1 | ≤ 11 |
| Cold start, from `init` to all serving, s | 8.4 to 9.5 | ≤ 30 |

About 69% of these starts got an address within its `reuse-delay`, and the ring grew from 7,000 to 63,000 ranges.

## Other targets

| Measure | Measured | Target | Method |
|---|---|---|---|
| Starved in the worst window of successive deploys, donors paused | **1.9%**; no refusal | ≤ 0.1% | B, `deploys`, which saturates the CPUs |
| Convergence under load after a site split; a cut; a one-way split | 0.57 s; 0.37 s; 0.51 s | ≤ 1 s | B, `convergence --time-records` |
| From a record's creation to the last host | median 261 ms, at most 472 ms | | The same |
| Evidence to reusable space, with splits | 4.8 s to **17.7 s** | ≤ 11 s | The same |
| An idle ring of 113,598 ranges | 56,028 after 150 s; **target not shown** | ≤ 18,000 in 5 minutes | B, `defragment` |
| Restart to serving with that ring | **median 106 ms**, at most 163 ms | ≤ 100 ms | The same |
| Peak resident memory with that ring | **median 33 MB**, at most 38 MB | ≤ 30 MB | The same |
| Sent per idle host | 137, 132, 133 B/s | ≤ 500 B/s | 150 daemons on one machine |
| Mean CIDRs per host, half full; 70% full | 4.7; **9.1 to 10.6** | ≤ 5; ≤ 10 | `make simulate-ring-week`, stopped before the week's end |
| Usable share of the block, from one host | 100% | 100% | The end of every passing [simulated schedule](../docs/internals/simulation.md) |
| 10,000 hosts, 10% full | none starved; 2.2 kB/s per host | | `make simulate-scale` |

5,000 real daemons and 400,000 starts a minute have not been measured on this code.

## Against earlier commits

Setup C, `herd-1s --hosts 113 --fill 0.7 --duration 20s`, alternating within each pair of columns.

| | 3a977ae | 1c0e435 | 4aa8a3e | 483ff5f |
|---|---|---|---|---|
| Late, % | 0.58, 0, 0 | 0, 0, 0 | 0.04, 0, 0 | 0, 0.08, 0 |
| Sent per host, kB/s | 0.7, 1.2, 1.3 | 1.1, 1.4, 1.1 | 1.1, 1.0, 1.1 | 1.0, 1.2, 1.3 |
| CPU per daemon, % of a core | 0.56, 0.62, 0.64 | 0.83, 0.83, 0.86 | 0.60, 0.55, 0.58 | 0.76, 1.11, 0.87 |
| Resident, MB | 17.6 | 21.5 | 19.3 | 21.5 |

## Method

| Setup | Machines | Workload |
|---|---|---|
| A | Each bursting daemon alone on 2 cores; the other 1,600 at 50 per 8 cores | `herd-1s --fill 0.7 --warm-up-per-second 24000 --duration 16s --floors` |
| B | 75 daemons per 8 cores | Unless stated, `scarcity --fill 0.92 --peak-fill 1.004 --start-host-share 0.08 --start-host-interval 4s --duration 50s`, seeds 901 to 903 |
| C | One idle machine of 32 cores, without network delay | |

A and B are virtual machines in three sites, with round trips of 30, 55 and 80 ms, and ran commit `483ff5f`. Each run starts from a fresh cluster. `make bench-fleet PRESET=herd-1s BENCH_FLAGS='--hosts 113'` runs a preset on one machine; see [Testbed](../docs/internals/testbed.md) and [multi-machine runs](../docs/internals/testbed-multi-machine.md).

Every run was checked from its history, with no duplicate and no lost allocation. All runs on A, and `deploys`, ended 6 to 12 s after their load, while hosts still returned fragments. They fail the testbed's convergence verdict, and do not show final agreement.
