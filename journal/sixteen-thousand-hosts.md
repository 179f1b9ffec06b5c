# 16,000 hosts on many machines

## The questions

One machine with 32 cores holds about 1,800 daemons, on one disk and without delay between the sites. That leaves three questions that only more machines can answer.

1. **With 1,800 daemons on 36 machines, do at most 0.5% of the starts on hosts without a fault starve in `mass-failure`?** On one machine the share is 0.01% to 0.37%, but grants there cross no real network, and the data directories are in memory. The earlier figure, 6.2%, is from 36 machines of 8 cores with round trips of 30 to 80 ms between the sites, so this run uses the same.
2. **Do 16,000 real daemons pass a burst, a mass join, a mass failure and a split (`zones-faults`) without a duplicate, a loss or a needless refusal?** They need about 1 TB of memory, and 1,100 cores at 16 daemons per core: 140 machines of 8 cores, with the 1,600 joiners.
3. **Without faults (`zones`), what share of the starts starves, and what does a daemon cost?** Every host receives every record, so the cost depends on the whole fleet's rate of records, which a smaller fleet does not produce.

The second and third runs wait until 1,800 daemons pass on 32 cores.

## 1,800 daemons on 36 machines

`mass-failure` on f6da04c7, one run, 25 core-hours. The data directories were on disk, and the partitions were nftables rules on each machine. The machines lost 12% of their time to steal (31% at most), and were 69% idle. Their speeds differ by up to a factor of 2.

| Measure | 4c224661, measured earlier | f6da04c7 | Target |
|---|---|---|---|
| Duplicates, losses, needless refusals | 0, 0, 51 | 0, 0, 0 | 0, 0, 0 |
| Starved on hosts without a fault | 6.2% | 0.15% | 0.5% |
| Late on those hosts | 23% | 4.8%, with a p99 of 12 ms for a bare fdatasync | |
| CPU per daemon | | 2.6% of a core | |
| Sent per daemon | | 27 kB/s | |

**The answer is yes, but the run found a cost that one machine had hidden.** The hosts pulled 281 million records for 48 million new ones, in 48,000 catch-ups. On one machine they pull about 22 million, in 5,000, and send 9 kB/s.

## Before borrowing 140 machines

With 1,800 daemons on 32 cores, `zones-faults` passed every verdict on 7b2db38a and on 9b4a30c0. `mass-failure` refused nothing in three runs, and `waves-75` in two of three; the third lost a tenth of its processor time to steal. `release-check` had not passed. We blamed its 1,800 daemons of 4c224661, which saturate the machine; [a fault of the testbed](upgrade-under-load.md) was a large cause too. The large runs contain no upgrade, so they did not wait for it.

| `waves-75`, 1,800 daemons, alternating | 4c224661 | 7b2db38a |
|---|---|---|
| Duration, s | Over 480 in each run, so no report | 321, 284, 295 |
| Time that the virtual processors waited, s | 1,555, 257, 218 | 1,052, 21, 55 |
| Needless refusals | | 1,311, 0, 0 |
| Mean CIDRs per host | | 39.2, 39.4, 39.7 |

With the testbed's fault, `release-check` on eb1824a9 failed `refusal` (36,422, 46,676 and 68,328 violations), `convergence`, `space_return` and `daemon_health` in three runs on an idle machine. 4c224661 did not finish within 540 s.

## 16,000 daemons on 140 machines

[Fleet figures of earlier commits](earlier-fleet-figures.md#16000-hosts) has the figures. Each preset ran once, on its own cluster and key. `zones-faults` took 188 core-hours, and `zones` 191.

**Question 2: yes.** `zones-faults` passed every verdict but `local_speed`, at the first attempt. All founders served 21 s after `init`. Two faults had been fixed just before it: `init` dropped its large proposals (N454), and pulls repeated records ([pull coverage](pull-coverage.md)). The hosts pulled 1.6 records for each new one, against 5.9 on 36 machines; the delays between sites differ too, so that is not the fix's gain alone.

**Question 3: 4.6% starve in the worst window, against a target of 0.1%.** A daemon costs 0.92% of a core, 10 kB/s and 45 MB. With 10,000 daemons, 4c224661 had 7.4%, 3.3%, 28 kB/s and 52 MB, on machines with more steal.

`zones` failed the verdict `refusal`, with 49 needless refusals. The report's ten examples are all from one bursting host, whose machine lost 63% to 74% of its time to steal in that period; its log names a late event loop. That machine had 48 of the run's failed starts.

**Wrong guess.** We expected the run with faults to be the one that fails. The machines' steal time mattered more than the faults.

**Limits of the evidence.** `zones-faults` timed one ring record in seven, so agreement after the heal is proven for that sample; the final agreement covers whole digests. A power loss was a kill, and dropped no unsynced write. The zones had no added delay, and depots still run only on one machine.

[Why records were slow](record-spread-at-16000-hosts.md) and [what starves](cost-of-a-move.md) analyse the two runs, and rank the next steps.
