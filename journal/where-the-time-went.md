# Where the time went at cluster version 5

[Where the time goes](where-the-time-goes.md) has the later table.

**The machines are two thirds idle. Starts wait for the disk and for round trips, joiners and records wait for the protocol, and the slowest starts are on machines that the hypervisor starves.**

## The questions

1. **In `zones`, with 16,000 daemons and 1,600 joiners, how far is each phase and each kind of start from the hardware's limit, and what fills the difference?** Earlier runs recorded only a start's total time, so "the machines were slow" was an inference. Every host receives every record, so a smaller fleet has other costs. The daemons need about 1 TB of memory: 140 machines of 8 cores, at 16 daemons per core.
2. **At what start rate does the fleet break, and why? At what fill, with 60 ms between its sites?** Every host merges every record, and the root limits a wave to 3,072 spans. Both limits depend on the fleet's rate of records and not on its size, so 4,000 daemons at the fleet-wide rates of 16,000 can show them. One machine cannot: 32 cores hold 1,800 daemons at the base rate. That needs 35 machines of 8 cores, at the same density.
3. **On the release's commit, with the changes to joins and to overload, what are the figures of question 1?** The seeds' load and the tree's churn appear only with 1,600 joiners among 16,000 hosts. If the protocol has changed where `zones-faults` exercises it: **does that preset still pass?**

## The table

One run of `zones` on 40fa8bac, [shortly before the release](release-check.md), at full size, on 140 virtual machines of 8 cores. They lost 11% of their time to steal, the worst 60%. Their traffic passes through tunnels, and their speeds differ by up to a factor of 2. There was no duplicate and no loss among 1.34 million addresses.

The limits use two probes of the same run, at their medians: a bare fdatasync took **0.70 ms** (p99 29 ms), and a bare round trip **2.4 ms** (p99 45 ms). The load is open-loop, so a phase with a schedule cannot end before it. *CPU* is the daemons' measured time, spread over all cores. For phases, the shares are of all processors of the first 90% of the machines; *other* is the kernel and the tunnels, *disk* is the share of the time in which some task waited for one, and the traffic is one machine's. For starts, the shares divide the mean time of the fastest 90%.

| Phase or start | Limit, and how it is counted | Half, 90%, last; or median, p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|
| Founding | CPU 4.1 s | 15.3, 16.7, **19.1 s** | Daemons 25%, other 6%, steal 6%, idle 63%; disk 6%; 9.8 MB/s sent. `init` first listens for 5 s. | Slower machines: 19% steal |
| Warm-up, 854,000 starts | 80 s of schedule; CPU 7.0 s | 79.96, 79.99, 80.01 s | Daemons 9%, other 5%, steal 10%, idle 74%; disk 3%; 1.1 MB/s | No tail |
| Steady load, 2,000 starts a second | 10 s of schedule; CPU 0.5 s | 9.95, 10.00, 10.09 s | Daemons 5%, other 5%, steal 10%, idle 79%; disk 2%; 0.4 MB/s | Slower machines: 17% steal |
| Burst, 98,000 more starts | 10 s of schedule; CPU 1.4 s | 9.99, 10.00, 10.08 s | Daemons 14%, other 6%, steal 9%, idle 70%; disk 4%; 2.1 MB/s | Slower machines (35% steal), and more work (61% more starts) |
| Mass join, until the last first address | 60 s of schedule; CPU 9.0 s | 60.0, 60.3, 64.5 s | Daemons 15%, other 6%, steal 10%, idle 67%; disk 4%; 2.2 MB/s | Slower machines: 16% steal, and an fdatasync of 136 ms at p99 |
| A record's spread, median of 14,130 | 7 ms: a sync, and 5 hops of a tree | 1.44, 1.75, **2.30 s**; the last at p99 7.5 s | Waiting for a wave: about 1.1 s pass before the median machine's first host has it | Two machines, with 60% and 27% steal, and one with 6% for an unknown reason, were last for most records over 5 s. The last host takes 1.2 s in steady load, and 2.3 to 4.3 s during the joins. |
| Final agreement | 7 ms, as for one record | 3.21, 3.28, **3.32 s** | Idle 61%. The ring still changed once a second for 3 s after the load. | No tail: all wait for the last wave |
| Local start, 473,607 | 0.70 ms: one sync | **1.50**, 109 ms | Of 2.0 ms: disk 63%, socket and wake-ups 24%, the driver's lag 9%, handler 4% | Slower machines: 64% steal. Of 259 ms, disk 58% and socket 33% |
| Start that waited for a grant, 430 | 3.8 ms: a round trip and 2 syncs | **117**, 769 ms | Of 122 ms: peers 40%, socket 30%, disk 23%, at 48% steal | Slower machines: 68% steal. Of 902 ms, peers 58% and socket 37% |
| Move, 7,625 | 3.8 ms over an open link; 8.7 ms with a dial | **19.7**, 286 ms | Of 25 ms: peers 89%, disk 6%, socket 3% | Waiting for others: 91% of 512 ms |
| Joiner's first start, 1,561 | 57 ms: the launch, 5 round trips and 4 syncs, without the ring's transfer | **0.77**, 4.0 s | Of 0.78 s: until it serves 94%, launch 5% | Slower machines: 66% steal. Of 6.5 s, 88% until it serves |

The phases with a schedule are within 8% of their limits, and a local start is at 2.1 times its own. Everything that needs a peer is further away.

[The testbed's report](../docs/internals/testbed-multi-machine.md#where-the-time-goes) prints these figures. Three machines in four timed the records. The divisions by steal time and by trace time come from a one-off script over the same histories.

## What stands in the way

**1. Steal time makes most late starts.** 10.8% of the starts were late. By the steal time of their machine in that second:

| Steal | Local starts | Median, p99, ms | Late | A bare fdatasync over 10 ms |
|---|---|---|---|---|
| Under 1% | 114,245 | 1.11, 6.5 | 0.51% | 0.03% |
| 1% to 5% | 156,367 | 1.36, 11 | 1.2% | 0.10% |
| 5% to 15% | 95,656 | 1.76, 22 | 3.1% | 0.47% |
| 15% to 30% | 44,533 | 2.97, 49 | 11% | 3.0% |
| 30% and more | 62,845 | 11.3, 418 | 54% | 28% |

Steal does not explain the first row, which misses the target of 0.1% too. There the daemon's wait for its log exceeded 10 ms in 0.20% of the starts. That wait includes getting a processor back, which 126 daemons share at a lower priority than the probe.

The verdict `refusal` failed, with 10 needless refusals, the slowest after 2.7 s. They came from two machines at 70% to 90% steal.

**2. A move needs a dial.** Moves were 95% of the starved starts, and alone put the worst window at 3.0%. Of the starts that accept any address, 0.09% starved, and 0.55% in the burst's worst window. Even on a machine without steal a move took 14.6 ms, and [its three round trips](cost-of-a-move.md) are 6 ms of that.

**3. A joiner fetches the whole ring, 98,000 records, before it serves.** That takes 0.67 s without steal, and 1.2 s at p99. The target of 3 s is missed only through the 10% of the joiners whose machine had over 30% steal.

**4. The root starts one wave a second under load.** That is a choice: a record spreads 330 times slower than the limit, and a daemon uses 0.75% of a core. Merging waves is 26% of that, and writing to sockets 5%.

## What the last changes gained

The table's first version was of e2652841, before [the changes to joins](mass-join.md). These are single runs with different seeds and machines, so small differences mean nothing.

| `zones` | e2652841 | 40fa8bac |
|---|---|---|
| Steal, mean, % | 12 | 11 |
| Joiner's first start: median, p99, s | 1.15, 3.9 | 0.77, **4.0** |
| The same, under 1% steal | 1.00, 1.9 | 0.67, 1.2 |
| Joiners whose first start starved; "serving" now includes the first grant | 1,127 | 4 |
| Records that a joiner pulled for each new one | 1.49 | 1.04 |
| A seed's CPU during the joins, % of a core | 14.5 | 1.6 |
| The most that a host sent, kB/s | 852 | 96 |
| Founders' changes of a parent | 17,667 | **37,872** |
| Record to the last host: median, p99, s | 2.2, 4.5 | 2.3, **7.5** |
| CPU per daemon, % of a core | 0.81 | 0.75 |
| Needless refusals | 14 | 10 |

**Wrong guess.** We expected fewer changes of a parent, and so faster records during the joins. The changes doubled, and the records were no faster.

## zones-faults

One run on 40fa8bac, on the same machines with new daemons, at 10% steal. There was no duplicate and no loss among 1.34 million addresses. **It failed two verdicts that 9b4a30c0 had passed.**

- **`refusal`: 44 needless refusals.** Fifteen came from one machine at 68% to 80% steal. The other 29 came from one bursting host on a healthy machine, during the mass failure. That is a bug, [N467](bugs/n467-burst-beside-silent-hosts.md). The simulator shows the same symptom on an earlier commit too.
- **`convergence`: one record seemed never to reach one host. That is an error of the testbed.** No host logged the record as its author. It first appeared in one site 0.5 s after the first daemon of a machine there had rebooted, and only that machine seemed to lack it. So its author had probably saved it, and lost the log line in the kill. All 114 hosts of that machine showed another machine's digest within 2.6 s of the heal. The checker is unchanged, and [its limits](../docs/internals/testbed.md#verdicts) name the case.

The records from before the heal reached the median machine after 1.8 s, the site that had been cut off after 5.1 s, and the machine with the most steal after 9.3 s. The report says 17.1 s, for the reason [below](#the-measurement). Records took 5.7 s to the last host at the median, and 13 s at p99; the last machines had rebooted, or had much steal.

## Where it breaks

Each preset ran once on 4537a2aa, with 4,000 daemons on 35 machines, at 9% steal. There was no duplicate and no loss among 2.06 million addresses. "Starved" and "refused" cover the starts that accept any address, in the worse 10 s of each step.

| `rate-ramp`, 90% full: starts a second | 2,000 | 4,000 | 8,000 | 16,000 | 32,000 |
|---|---|---|---|---|---|
| Starved, % | 0.01 | 0.01 | 0.03 | 0.09 | **0.67** |
| Refused | 0 | 0 | 0 | 0 | **42** |
| p99 of all starts, ms | 35 | 27 | 38 | 131 | 432 |
| Daemons' share of the processors, % | 8 | 10 | 13 | 21 | 31 |
| Record to the last host, median, s | 1.0 | 0.9 | 1.1 | 1.3 | 2.0 |

**The machines broke before the protocol did.** All 50 refusals, each needless, came from six hosts on three machines, at 20% to 70% steal. The slowest 1% of the local starts spent 78% of their time on the disk. The fleet recovered within 10 s.

**Wrong guess.** We expected the waves to saturate. But a host that starts 8 containers a second reuses its own releases, so 16 times the starts made only 4 times the records, about 1,100 a second. The price is that 93% of the starts reused an address within 10 s. 16,000 hosts would make more records at the same rate, so **this run does not show the waves' limit**.

| `fill-ramp`, 2,000 starts a second, 60 ms between sites: fill | 92% | 95% | 97% | 99% |
|---|---|---|---|---|
| Free addresses per host | 5.2 | 3.3 | 2.0 | 0.7 |
| Starved, % | 0.03 | 0.15 | **2.7** | **28** |
| Refused | 0 | 0 | 0 | 3 |
| Record to the last host, median, s | 1.5 | 1.4 | 1.4 | 2.0 |

**The target of 0.1% ends between 92% and 95% full, and the collapse begins at two free addresses per host.** At 99% most hosts have none, so 37% of the starts waited for a grant. The median grant took 11 ms, 2.6 times its limit and just over the threshold. Both needless refusals came from one machine at 80% steal. Records rose to about 3,200 a second, the size of a wave, and still spread within 2 s.

**Agreement after the load is the closest to a broken promise.** The ring changed every second for 18.6 s after `rate-ramp`, and for 12.6 s after `fill-ramp`; the checker allows 30 s. That hosts were returning fragments is a guess. In every run it then still changed about every 5 s until the end.

## The measurement

- A record is timed only if its author logged it first. That removed 4,055 of 18,307 keys in the first run. Before the rule had the word "first", one joiner that stored the founding records as its own raised the p99 from 4.5 to 14.8 s.
- A few keys, eight in the first run, still seem to take 11 s or more. On some machines they first appear that late, apparently in a joiner's log, where the founders had received only a later record. So the report's maximum, and its time for a heal, are too high. The 9.3 s above omit each machine whose first and last arrival are equal.
- The debug logs that time the records cost little: 0.75% of a core with them, and 0.73% without.
- The runs cost 173 core-hours for the first table, 58 for the two ramps, and 306 for the release's two presets.
