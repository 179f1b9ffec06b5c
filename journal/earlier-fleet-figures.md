# Fleet figures of earlier commits

[Fleet performance](../docs/performance.md) had these tables until runs of a later commit replaced them. It defines the terms. The first two sections are from the development of cluster version 5, and the others from 4c224661 or before. Bold figures missed the target of their time.

## 16,000 hosts

The hosts share one /12 in 8 zones. It is 80% to 92% full, at 2,000 starts a second, of which 3% move an address from another host. A burst adds 98,000 containers, and 1,600 hosts join within a minute. `zones-faults` adds a mass failure during the burst, which hits 2,060 hosts, and a split during the joins. Each preset ran once on 140 machines, with about 485,000 measured starts: `zones` on commit e7849f9e, and `zones-faults` on 9b4a30c0.

| Measure | `zones` | `zones-faults` | Target for `zones` |
|---|---|---|---|
| Duplicates; losses | 0; 0 | 0; 0 | 0 |
| Refusals; of those, needless | 79; **49** | 710; 0 | 0 needless |
| Slowest refusal, s | 1.9 | 1.6 | < 2 |
| Starved in the worst 10 s, % | **4.6** | 17.6 | ≤ 0.1 |
| Starved overall, % | 2.2 | 2.6 | |
| Of the starts that accept any address, % | 0.8 | 1.2 | |
| Late overall, % | 14.8 | 13.9 | |
| Median start, ms | 1.7 | 1.7 | |
| Mean CPU per daemon, % of a core | **0.92** | 1.18 | ≤ 0.8 |
| Sent per daemon, kB/s | 10.1 | 13.3 | ≤ 14 |
| Largest peak memory of a daemon, MB | 59 | 62 | ≤ 64 |
| Starts that reuse an address within its delay; within 10 s, % | 27; 2.00 | 27; 2.6 | ≤ 2 within 10 s |
| From a joiner's start to its first address, p99, s | **8.7** | 6.1 | ≤ 3 |
| Agreement after the heal, for one record in seven, s | | 10.0; the testbed [reports 20.8](record-spread-at-16000-hosts.md) | |
| Steal time, mean; worst machine, % | 16; 71 | 14; 50 | |

Nearly every move of an address counts as starved, because it needs three round trips of 2 to 3 ms and several syncs. The other starved starts were in the burst, or on joiners. Most late starts waited for no peer: a bare fdatasync took 20 to 34 ms at p99 on these machines. The four machines that logged most of the refusals in `zones` lost up to three quarters of their time to steal.

### On commit 40fa8bac

The hosts share one /12 in 8 zones. It is 80% to 92% full, at 2,000 starts a second, of which 3% move an address from another host. A burst adds 98,000 containers, and 1,600 hosts join within a minute. `zones-faults` adds a mass failure during the burst, which hits 2,060 hosts, and a split during the joins. Each preset ran once on 140 machines, with about 485,000 measured starts, on commit 40fa8bac.

| Measure | `zones` | `zones-faults` | Target for `zones` |
|---|---|---|---|
| Duplicates; losses | 0; 0 | 0; 0 | 0 |
| Refusals; of those, needless | 17; **10** | 464; **44** | 0 needless |
| Slowest refusal, s | **2.7** | **2.6** | < 2 |
| Starved in the worst 10 s, % | **3.0** | 13.8 | ≤ 0.1 |
| Starved overall, % | 1.6 | 2.1 | |
| Of the starts that accept any address, % | 0.09 | 0.65 | |
| Late overall, % | 10.8 | 10.6 | |
| Median start, ms | 1.5 | 1.5 | |
| Mean CPU per daemon, % of a core | 0.75 | 0.94 | ≤ 0.8 |
| Sent per daemon, kB/s | 10.9 | 13.8 | ≤ 14 |
| Largest peak memory of a daemon, MB | 57 | 60 | ≤ 64 |
| Starts that reuse an address within its delay; within 10 s, % | 26; 1.88 | 26; 2.1 | ≤ 2 within 10 s |
| From a joiner's start to its first address, median; p99, s | 0.77; **4.0** | 0.85; 5.8 | ≤ 3 at p99 |
| A record to the last host, median; p99, s | 2.3; 7.5 | 5.7; 13.0 | |
| Agreement after the heal, for one record in seven, s | | 9.3; the testbed [reports a failure](where-the-time-went.md#zones-faults) | |
| Steal time, mean; worst machine, % | 11; 60 | 10; 55 | |

Nearly every move of an address counts as starved, because it needs three round trips of 2.4 ms and several syncs. Moves are 95% of the starved starts of `zones`, and the others were nearly all in the burst. Most late starts waited for no peer: a bare fdatasync took 29 ms at p99 on these machines. In seconds with under 1% steal, 0.5% of the local starts were late, and a joiner's p99 was 1.2 s.

The needless refusals of `zones` came from two machines that were losing over 70% of their time to steal, as did 15 of those of `zones-faults` from one. **The other 29 came from one bursting host on a healthy machine, 3 to 4 s after the mass failure** ([known issues](../docs/known-issues.md)). [Where the time goes](where-the-time-went.md) compares each phase with its limit, and shows at which start rate and fill a fleet breaks.

## A mass failure during a burst

The block is at most 89% full. While 200 of 1,800 hosts start 500 containers each, 150 hosts pause for 10 s, 150 lose power for 10 s and 100 are destroyed.

| Preset `mass-failure` | 36 machines, one run | One machine | Target |
|---|---|---|---|
| Refusals | 0 | 3,368, 4,438, 701 | |
| Of those, needless | 0 | **1,106, 2,124**, 0 | 0 |
| Slowest refusal, s | | **2.8, 3.1**, 1.8 | < 2 |
| Starved on hosts without a fault, % | 0.15 | 0.81, 0.29, 0.29 | ≤ 0.5 on 36 machines |
| Agreement after the heal, s | 0.65 | 6.5, 8.1, 7.4 | ≤ 10 |
| Mean CPU per daemon, % of a core | 2.6 | **0.86, 1.30, 0.66** | ≤ 0.6 on one machine |
| Frames per host and second | 27 | **19.6, 31.7, 17.7** | ≤ 15 on one machine |
| Sent per host, kB/s | 27 | 12, 35, 9 | |

In those three runs, the one machine's processors waited 468, 178 and 44 s for their host.

Was that a regression against d25c0967, which had no needless refusal on another seed? No. Both ran alternately on seed 9305, with one testbed, on a machine whose steal time was at most 0.2%:

| | d25c0967 | 9bce0b70 |
|---|---|---|
| Refusals | 950, 4,580, 4,623 | 303, 267, 407 |
| Of those, needless | **186, 1,811, 2,438** | 0, 0, 0 |
| Slowest refusal, s | **2.1, 3.8, 3.8** | 1.8, 1.8, 1.8 |
| Starved on hosts without a fault, % | 0.34, 0.97, 0.61 | 0.15, 0.78, 0.28 |
| Mean CPU per daemon, % of a core | **0.80, 1.45, 1.45** | **0.66, 0.66, 0.70** |
| Frames per host and second | **19.3, 31.1, 30.6** | **17.3, 17.8, 17.6** |
| Processor time in use in the worst 5 s, % | 99, 100, 100 | 80, 77, 82 |

### Shortly before commit 6a547762

| Measure | 36 machines, commit f6da04c7 | One machine | Target |
|---|---|---|---|
| Refusals | 0 | 1,504, 267, 293 | |
| Of those, needless | 0 | **31**, 0, 0 | 0 |
| Slowest refusal, s | | **2.4**, 1.8, 1.8 | < 2 |
| Starved on hosts without a fault, % | 0.15 | 0.15, 0.06, 0.05 | ≤ 0.5 on 36 machines |
| Agreement after the heal, s | 0.65 | 1.2, 1.3, 1.2 | ≤ 10 |
| Mean CPU per daemon, % of a core | 2.6 | **0.72, 0.64, 0.66** | ≤ 0.6 on one machine |
| Frames per host and second | 27 | **18.5, 17.9, 17.6** | ≤ 15 on one machine |
| Sent per host, kB/s | 27 | 10.5, 8.4, 9.0 | |

Those three runs used a seed on which we had tuned, and no host without a fault refused a start. On the fresh seed 9417, three runs refused 401, 1,935 and 241 starts; **the second had 254 needless refusals, after up to 2.5 s**. One run of 4c224661 had 23,234. The burst saturates the one machine. Where other tenants took part of that time, [two of three runs](#a-mass-failure-during-a-burst) had **1,106 and 2,124 needless refusals, after up to 3.1 s**.

### During the development of cluster version 6

| Measure | 36 machines, commit f6da04c7 | One machine, commit 7fbf2212 | Target |
|---|---|---|---|
| Refusals | 0 | 0, 0, 0 | 0 |
| Starts that were served after over 2 s | | 0, **22, 474** | 0 |
| Starved on hosts without a fault, % | 0.15 | | ≤ 0.5 on 36 machines |
| A record to the last host, median, s | | 0.192, **0.213, 0.219** | ≤ 0.2 |
| Agreement after the heal, s | 0.65 | 0.79, 0.05, 0.02, on 1a9b86d6 | ≤ 10 |
| Mean CPU per daemon, % of a core | 2.6 | **0.71, 0.67, 0.75** | ≤ 0.6 on one machine |
| Frames per host and second | 27 | **19.4, 20.2, 19.4**, on 1a9b86d6 | ≤ 15 on one machine |

## Under faults

The preset `release-check` upgrades the fleet under load. It then adds a mass failure, splits, frozen disks and real power losses, and demands 108% of the block before a second block is added. At the end every machine loses power at once. **Both runs on 1,800 daemons broke the refusal promise.** They used [an earlier commit](#method).

| Measure | Runs | Target |
|---|---|---|
| Duplicates | 0 of 1.44 million, 0 of 1.35 million addresses | 0 |
| Lost allocations | 0 in 3.37 million, 0 in 3.25 million checks | 0 |
| Refusals, most while the block was full | 33,815, 82,072 | |
| Of those, slower than 2 s | **1, 7**; the slowest took 2.04, 2.48 s | 0 |
| Of those, needless | 0, **40**, after every machine had lost power | 0 |
| Slowest agreement after a heal, under load, s | **1.01, 1.11** | ≤ 1 |
| Late starts in the second after a heal, first run | **3% to 15%**, after about 1% before | ≤ 2 × before |
| From the evidence until 100 destroyed hosts are reclaimed, s | **6.4, 7.5** | ≤ 6 |
| `block add` | 3.9 s; over 21 s in the run in which a host was destroyed during it | |
| Largest peak memory of a daemon, MB | **56, 59** | ≤ 40 |

On one machine, a power loss is only a kill and a restart, and no disk is frozen:

| 600 daemons on one machine | Runs |
|---|---|
| Refusals | 3,629, 8,654, 4,498 |
| Of those, needless | 0, 0, 0 |
| Of those, by hosts that were not ready yet, as after a reboot | 809, 759, 205 |
| Slowest refusal, s | 1.49, **2.13**, 1.47 |
| Slowest agreement after a heal, under load, s | 0.5, 0.4, 0.5 |

**The second run missed the limit of 2 s.** Its virtual machine had to wait for its processors, and had under 5% idle time for 12 s.

One run with 1,800 daemons on that machine had 100,024 refusals, of which **61,556 were needless and the slowest took 6.8 s**. **Agreement took 51, 24 and 53 s.** A `leave` failed, and 3 of 112 departed hosts still owned space at the end. The verdict `daemon_health` had 33 violations, such as an upgraded daemon that did not answer in time. Under 5% of the processor time was idle for 217 of 528 s.

### With 1,800 daemons, shortly before commit 6a547762

The preset `release-check` upgrades 1,800 daemons from 4c224661 under load, through a split. It then adds a mass failure and more splits, and demands 108% of the block before a second block is added. At the end every host reboots at once. **On one machine it saturates the processors, and breaks the promises of refusal and convergence.**

| Measure | One run, commit 3f554ea0 | Target |
|---|---|---|
| Duplicates; losses | 0 of 1.3 million addresses; 0 in 3.2 million checks | 0 |
| Refusals; of those, needless | 126,860; **14,795** | 0 needless |
| Slowest refusal, s | **11.1** | < 2 |
| Agreement after each heal, s | **60, 12**, 2.8 | ≤ 10 |
| Departed hosts that still own addresses | **3** of 112 | 0 |
| Violations of `daemon_health`, such as a request or a command that timed out | **129** | 0 |
| Idle time; steal time, % | 7; 22 | |

[The journal](overload-at-1800.md) has the causes.

The command was `release-check --seed 9306 --old-ringlet OLD/bin/ringlet`.

## Repeated bursts, and starved daemons

| Preset, on one machine | Measure | Runs | Target |
|---|---|---|---|
| `waves-75`, commit 7b2db38a: eight bursts among 1,800 hosts, at up to 75% full | Needless refusals | **1,311**, 0, 0 | 0 |
| | Mean CIDRs per host | 39.2, 39.4, 39.7 | ≤ 40 |

Where test suites had the higher priority and starved the daemons, a run of `fleet` on 40fa8bac **refused 1,435 starts needlessly, after up to 14 s**. The first run of `waves-75` lost a tenth of its processor time to steal.

## A lost site

In the preset `lost-site`, 95% of one site's hosts are destroyed. Then `ringlet recover` runs while hosts of the other sites leave and join, and the block fills to 90%.

| 1,800 daemons on one machine; 720 hosts replaced an hour | Runs |
|---|---|
| Duration of `recover`, s | 24.4, 26.3, 26.0 |
| Destroyed hosts that still own addresses afterwards | 0, 0, 0 |
| Starts that were refused or waited for a peer | 0, 0, 0 |

At 3,600 replacements an hour, **`recover` had not finished after 40 s** in two runs, when the testbed ended it. Starts were then refused once the rest of the block was full.

## Ranges and routes

Each CIDR of a host is one route.

| Preset, on one machine | Highest fill | Mean CIDRs per host | Ranges | Starved, % | Needless refusals | Target |
|---|---|---|---|---|---|---|
| `split-surge` | 51% | 2.4, 2.2, 2.2 | 3,167, 2,866, 2,876 | 0, 0, 0 | 0, 0, 0 | ≤ 5 CIDRs |
| `waves` | 41% | **9.5**, 7.4, **10.4** | 12,945, 9,872, 14,243 | 0.25, 0.07, 0.28 | **370, 2, 163** | ≤ 9 CIDRs |
| `leak` | 79% | 12.9, 18.3, 17.2 | 16,508, 24,108, 22,743 | 0.78, **1.6, 2.1** | **192, 2,738, 3,872** | ≤ 20 CIDRs |
| `waves-75` | 75% | 56, 80, 75 | **86,481, 125,153, 115,569** | **16, 15, 21** | **37,663, 43,031, 70,658** | < 80,000 ranges |

These runs have 1,800 daemons, and each of the three has [another workload](#method). In `waves`, a bursting host starts 660, 450 or 560 containers. The bursts overload the machine, most of all in `waves-75`, where a refusal took **up to 5.5 s** and a daemon needed **up to 41 MB**. There, 11% to 13% of the starts got an address within its `reuse-delay`.

Those runs predate cluster version 4. With it, one run of `waves-75` had **155,915 needless refusals, after up to 6.8 s**, and under 5% idle time for 267 of 617 s. On the same seed a80d4a5 had 103,105, and its hosts had no common ring six minutes after the load. With 600 daemons, three runs refused nothing. In their worst 10 s, **8.7%, 8.5% and 44% of the starts were late**; the last run's virtual machine had to wait for its processors. A daemon used 1.6% of a core on average.

After the heal in `split-surge`, the hosts agreed within 0.28, 0.28 and 0.15 s. **In the next second, 4.4%, 1.0% and 0.8% of the starts were late**, against none in the second before.

| Preset `defragment-idle`: the containers of a fragmented ring end | Runs | Target |
|---|---|---|
| Ranges before | 111,870, 111,499, 104,991 | |
| Ranges after 5 minutes | 2,333, 2,619, 1,981 | ≤ 18,000 |
| Connections that the whole fleet opened meanwhile | 19, 818, 1,403 | |
| Largest peak memory of a daemon, MB | 38.6, 38.0, **41.7** | ≤ 40 |

The 60,000 claims in 27 s that fragment this ring overloaded the machines: 8,000 to 23,000 were refused, **after up to 4.5 s**.

## Method

**Several machines.** The daemons run on virtual machines of 8 cores, in three sites with round trips of 30, 55 and 80 ms. Their traffic is tunnelled on the same cores, and the machines' speeds differ by up to a factor of 2. Each run starts a new cluster, on a seed that was not used for tuning; the presets themselves were.

| Preset | Daemons per machine | Commit |
|---|---|---|
| `mass-failure` | 50 | f6da04c7 |
| `release-check --external-power-loss` | 50 | 7d88f77 |
| `defragment-idle` | 120 | 4e07dc7 |

**One machine.** All daemons share 32 virtual cores, without a delay between the sites. Their data is in memory (`--data-root /dev/shm/data`), so these runs say nothing about disks.

| Preset | Commit |
|---|---|
| `mass-failure` | 384e031f |
| `release-check --hosts 600`, upgrading from a80d4a5 | 6b6a59a |
| `release-check`, upgrading from a80d4a5 | 5bc7096 |
| `waves-75 --hosts 600` | 6b6a59a |
| `waves-75` at cluster version 4 | 5bc7096 |
| `lost-site` | b126b70 |
| `split-surge` | b126b70, then b90cf40 |
| `waves`, `leak` | 703e2fe |
| `waves-75` | 80953b1 |

The three runs for ranges and routes use these flags, which were not used for tuning:

| Run | `--site-weights` | `--starts-per-minute` | `--burst-hosts` | `--burst-containers` |
|---|---|---|---|---|
| 1 | 5,4,3 | 30000 | 150 | 660 |
| 2 | 9,4,2 | 50000 | 220 | 450 |
| 3 | 7,6,2 | 40000 | 180 | 560 |

The [gate](../docs/garbage-collection.md#the-gate) is on, but the testbed's containers have no network namespaces, so its scans are cheaper than on a real host. [Its cost on a busy host](../docs/internals/gate.md#cost) is measured separately.
