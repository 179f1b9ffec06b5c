# Where the time goes

**The machines are two thirds idle. Starts wait for the disk and for round trips, joiners and records wait for the protocol, and the slowest starts are on machines that the hypervisor starves.**

## The questions

1. **In `zones`, with 16,000 daemons and 1,600 joiners, how far is each phase and each kind of start from the hardware's limit, and what fills the difference?** Earlier runs recorded only a start's total time, so "the machines were slow" was an inference. Every host receives every record, so a smaller fleet has other costs. The daemons need about 1 TB of memory: 140 machines of 8 cores, at 16 daemons per core.
2. **At what start rate does the fleet break, and why? At what fill, with 60 ms between its sites?** Every host merges every record, and the root limits a wave to 3,072 spans. Both limits depend on the fleet's rate of records and not on its size, so 4,000 daemons at the fleet-wide rates of 16,000 can show them. One machine cannot: 32 cores hold 1,800 daemons at the base rate. That needs 35 machines of 8 cores, at the same density.
3. **On the release's commit, with the changes to joins and to overload, what are the figures of question 1?** The seeds' load and the tree's churn appear only with 1,600 joiners among 16,000 hosts. If the protocol has changed where `zones-faults` exercises it: **does that preset still pass?**

## The table

One run of `zones` on e2652841, at full size, on 140 virtual machines of 8 cores. They lost 12% of their time to steal, the worst 55%. Their traffic passes through tunnels, and their speeds differ by up to a factor of 2. There was no duplicate and no loss among 1.34 million addresses.

The limits use two probes of the same run, at their medians: a bare fdatasync took **0.76 ms** (p99 29 ms), and a bare round trip **2.7 ms** (p99 40 ms). The load is open-loop, so a phase with a schedule cannot end before it. For phases, the shares are of all processors of the first 90% of the machines; *other* is the kernel and the tunnels, and *disk* is the share of the time in which some task waited for one. For starts, they divide the mean time of the fastest 90%.

| Phase or start | Limit, and how it is counted | Half, 90%, last; or median, p99 | Up to the 90% | Why the last were last |
|---|---|---|---|---|
| Founding | 4.5 s: the daemons' CPU time, on 8 cores | 15.8, 18.1, **24.6 s** | Daemons 25%, other 6%, steal 7%, idle 61%; disk 6%; 9 MB/s sent. `init` first listens for 5 s. | Slower machines: 35% steal, against 7% |
| Warm-up, 854,000 starts | 80 s of schedule; CPU 7.8 s | 79.9, 80.0, 80.0 s | Daemons 10%, other 5%, steal 12%, idle 71%; disk 4%; 1.1 MB/s | No tail |
| Steady load, 2,000 starts a second | 10 s of schedule; CPU 0.5 s | 9.95, 10.00, 10.02 s | Daemons 5%, other 5%, steal 9%, idle 80%; disk 2%; 0.4 MB/s | No tail |
| Burst, 98,000 more starts | 10 s of schedule; CPU 1.5 s | 9.99, 10.00, 10.12 s | Daemons 15%, other 5%, steal 11%, idle 66%; disk 5%; 2.1 MB/s | Slower machines (34% steal), with 21% more starts |
| Mass join, until the last first address | 60 s of schedule; CPU 10 s | 60.0, 61.2, 62.6 s | Daemons 17%, other 5%, steal 12%, idle 64%; disk 5%; 2.3 MB/s | The last joiners' wait, on slower machines (23% steal) |
| A record's spread, median of 14,252 | 8 ms: a sync and 5 hops of a tree | 1.42, 1.72, **2.19 s**; the last at p99 4.5 s | Waiting for a wave: 1.0 s pass before the median machine's first host has it | Waiting for others, while joins change the tree. The last host takes 1.1 s in steady load, and 2.2 to 2.9 s during the joins. |
| Final agreement | 8 ms, as for one record | 5.24, 5.33, **5.37 s** | Idle 65%. The ring still changed once a second for 5 s after the load. | No tail: all wait for the last wave |
| Local start, 473,626 | 0.76 ms: one sync | **1.69**, 99 ms | Of 2.3 ms: disk 64%, socket and wake-ups 23%, the driver's lag 9%, handler 3% | Slower machines: 56% steal. Of 244 ms, disk 65% and socket 29% |
| Start that waited for a grant, 450 | 4.2 ms: a round trip and 2 syncs | **148**, 961 ms | Of 184 ms: peers 43%, disk 35%, socket 19%, at 42% steal | Slower machines: 67% steal. Of 980 ms, disk 89% |
| Move, 7,676 | 4.2 ms over an open link; 9.6 ms with a dial | **20.6**, 296 ms | Of 26 ms: peers 88%, disk 7%, socket 3% | Waiting for others (79% of 509 ms), at 43% steal |
| Joiner's first start, 1,548 | 68 ms: the launch, 5 round trips and 4 syncs, without the ring's transfer | **1.15**, 3.85 s | Of 1.14 s: until it serves 93%, launch 4%, grant 2% | Slower machines: 60% steal. Of 5.1 s, 89% until it serves |

[The testbed's report](../docs/internals/testbed-multi-machine.md#where-the-time-goes) prints these figures. Three machines in four timed the records. The divisions by steal time and by trace time below come from a one-off script over the same histories.

## What stands in the way

**1. Steal time makes the late starts.** 11.8% of the starts were late. By the steal time of their machine in that second:

| Steal | Local starts | Median, p99, ms | Late | A bare fdatasync over 10 ms |
|---|---|---|---|---|
| Under 1% | 82,955 | 1.21, 7.9 | 0.69% | 0.08% |
| 1% to 5% | 147,889 | 1.42, 11.6 | 1.2% | 0.08% |
| 5% to 15% | 111,635 | 1.84, 23 | 3.1% | 0.49% |
| 15% to 30% | 59,395 | 3.12, 52 | 11% | 3.1% |
| 30% and more | 71,752 | 9.99, 366 | 50% | 25% |

Steal does not explain the first row, which misses the target of 0.1% too. There the daemon's wait for its log exceeded 10 ms four times as often as the probe. That wait includes getting a processor back, which 126 daemons share at a lower priority than the probe.

The verdict `refusal` failed, with 14 needless refusals and one after 2.4 s. Those of the measured phase came from two machines at about 80% steal.

**2. A move needs a dial.** Moves were 7,167 of the 8,728 starved starts, and joiners' first starts 1,127. Only 434 other starts starved. Even without steal a move took 13.9 ms, and [its three round trips](cost-of-a-move.md) are 6 ms of that. No change short of standing links reaches 10 ms on this network.

**3. A joiner fetches the whole ring before it serves.** That takes 1.0 s even without steal. It pulled 147,000 records for 99,000 new ones, in 7 catch-ups. The seeds used 14% of a core, 70% of it to answer queries.

**4. The root starts one wave a second under load.** That is a choice: a record spreads 270 times slower than the limit, and a daemon uses 0.78% of a core. Merging waves is 30% of that, and writing to sockets 4%.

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

**Agreement after the load is the closest to a broken promise.** The ring changed every second for 18.6 s after `rate-ramp`, and for 12.6 s after `fill-ramp`; the checker allows 30 s. That hosts were returning fragments is a guess. In all three runs it then still changed about every 5 s until the end.

## The measurement

- A record is timed only if its author logged it first. That removed 4,055 of 18,307 keys. Without the rule, one joiner that stored the founding records as its own raised the p99 from 4.5 to 14.8 s.
- Eight keys still seem to take 11 to 60 s. Some machines' founders had received only a later record, and a joiner logged the old one. So the report's maximum is too high.
- The debug logs that time the records cost little: 0.82% of a core with them, and 0.78% without.
