# Links and gossip under overload

Unless a section says otherwise, its figures come from one shared machine of 32 cores with other load, so they compare builds and are no absolute times.

## A collapse that outlived its cause

1,800 daemons on that machine stayed saturated for minutes after their load had ended, with 36% of their samples in TLS handshakes. We guessed that handshake and idle timeouts closed the links, and planned to stretch them. A debug log of each link's failure showed another cause. A sync that took over 1.5 s failed every link of its host, and then each redial at once, because a hello waits for the same barrier. Saturation stalled the disk, and the new handshakes and pulls kept the machine saturated.

A link now waits for a stalled log, so peers see a hung disk as a pause: after 5 to 7 s instead of 1.5 s.

| Per host: 150 daemons on one core and ext4, 120 s, one run each | Dials | Failed links | Pulls started beside a slow one |
|---|---|---|---|
| Before | 707 | 84 | 21 |
| Links wait (e6d6b87) | 194 | 20 | 27 |
| Also 2 s before a second pull, and back-off from seeds | 191 | 17 | 19 |

That core stayed saturated in all three, because the load went on. On tmpfs, the old code lost almost no links either. There, the later builds cut the pulls beside a slow one from 7.7 to 1.2.

Extending the answer timeout while other frames arrive failed: the simulator drops queries, and 4 of 2,000 schedules then never converged.

**Not solved.** With 1,800 daemons on tmpfs, a mass failure, a split and a power loss in a row still saturated the machine for over a minute. Links were stable, at 36 dials per host, but hosts pulled 134,000 records for 2,500 new ones. Under such load, pushes overtake the entries of the version vector, and each pull fetches those records again. That run preceded the lazy links below.

## A power loss of the fleet

21 hosts had rejected up to 1,330 links each. We had inferred that they were the first to start. But an unconfirmed host needs a link to each site, and searched from the gateways' fixed positions. Those lead to 12 members, and there were 9 seeds.

| 600 simulated hosts, one seed | Rejected links | Dials |
|---|---|---|
| Before | 9,037 | 26,143 |
| Each host searches from its own position | 2,808 | 19,062 |
| Also a random delay before the seeds | 18 | 15,575 |

A rejection still costs a handshake. After a power loss of 1,700 real daemons, none of 85 sampled hosts had rejected a link, and a later sample of 57 averaged 0.9.

These links also pushed, so each record reached a host several times. Two of the real daemons peaked at 44 and 47 MB, with 6 and 8 MB of unread frames; all others stayed under 37 MB. Such links are now lazy, and a link reads 32 KiB ahead instead of 128.

| 120 simulated hosts with 1% of a core each, rebooted after a split; three seeds | Pushed, millions | Pulled per new record | Convergence, s |
|---|---|---|---|
| Before | 8.1 to 8.5 | 15 to 17 | 13 to 15 |
| Postpone the waiting pull of a link that leaves the tree | 7.4 to 8.3 | 13 to 20 | 11 to 17 |
| Also pull from the parent first | 7.8 to 8.4 | 15 to 17 | 13 to 16 |
| Also keep a surplus link during its pull | 8.2 to 8.4 | 14 to 19 | 12 to 14 |
| **Only the lazy links (chosen)** | 2.8 to 3.2 | 5.5 to 7.0 | 8 to 11 |

In the same setting, hosts pull 1.2 to 1.3 records per new one after a mass failure, and 2.2 to 2.6 after a cut through all sites.

## The cost of a learned record

In a burst, 1,500 daemons each learned up to 3,900 records a second. Receiving and sending pushes took 23% of their samples, and garbage collection about 9%. `BenchmarkLearnedRecord` has 300 hosts in one process, so each finds its ring in no cache, as a daemon does.

| Each row adds to the one above | µs per record, three runs | Bytes allocated per record |
|---|---|---|
| Before | 4.1, 4.2, 3.8 | 1,039 |
| Version vectors as lists, stored in the ring's host table | 3.2, 3.4, 3.1 | 893 |
| The push journal shares whole changes | 3.1, 3.1, 2.9 | 622 |
| A merge reads 32 records' buckets ahead | 2.8, 2.9, 2.3 | 622 |
| Interpolation search, pooled decoding, hosts interned once | 3.1, 2.3, 2.1 | 512 |

We estimate the floor at 0.5 µs: three dependent cache misses and four hashes. The remaining profile is flat, and mostly cache misses in the host table and in new memory. Answers to pulls still use the deflated encoding, which took 16% of the samples after the power loss. Longer waves and fewer system calls per frame were not tried.

## Late starts after a heal

200 daemons on a quiet machine of 32 cores and tmpfs, without added delay; 1,000 starts a second at 93% full; splits of 14 s. The builds alternated on three seeds. In the second before a heal, no start was late, except in the run marked with an asterisk, whose virtual machine waited for its processors.

| Build | Late after a site split, % | After a cut, % | Convergence, s | CPU per daemon, % of a core |
|---|---|---|---|---|
| b295d05 | 0.87, 0.40, 1.28 | 3.5, 4.6, 12.1 | 0.21 to 0.47 | 2.53, 2.43, 2.51 |
| All of this page, and other changes | 14.0*, 0.40, 0.59 | 2.9, 3.3, 2.9 | 0.19 to 0.36 | 2.32, 2.17, 2.10 |
| Also 384 records every 20 ms | 0.39, 0, 0 | 2.6, 1.4, 2.2 | 0.25 to 0.44 | 2.22, 2.10, 2.12 |

**All miss the target** of twice the second before. Pacing (7dc7b9b, removed in 3e4627a) helps, but it needs a second for 20,000 records, and 1,800 hosts already take about 1 s to converge.

A heal also completed up to 32 redials of each gateway at once, and both ends of each link pulled the difference. Keeping the first link took the records pulled per new one from 6.6, 7.5 and 4.1 to 4.2, 2.4 and 2.6 (180 simulated hosts).

## Memory

- Half of 1,800 daemons ran with a soft limit of 18 MiB instead of 22, and 2.5 MiB between collections instead of 4. Their mean peak fell by 1 MB, for 58% more collections, so the limits stay.
- A resumed host's 350 queued connections take about 10 MB. A request needs just over 7 KiB of stack, so each has 16 KiB. This is unchanged.
- A clone of the ring now shares its entries, and pages inside a site have 4,096 records. Each avoids 2 to 3 MB by calculation; neither was measured by itself. With 91,000 ranges on 20 daemons, the peak under load was 39.0 MB before and 38.6 MB after. One daemon later reached 41.4 MB.

## Seed paths and `init`

A recheck of a redirected seed path drew new redirects, and so replaced a working link. The dialer's key now repeats them. That alone still closed 374 link ends among 600 simulated hosts in 100 s: one host that moved up changed the redirects of a whole subtree. A path is now checked once, which closes none.

All 16 simulated runs of `init` need one ballot, without the direct dials of 132520d. On 1,800 daemons it took 12.8 s, against 12.0 s before (one run each).

## Two tests that depended on their seeds

- `TestRestartedHostPullsOnlyWhatItMissed` counted the whole fleet's pulls. A neighbour that linked to the restarted host before the next wave pulled the same records from it. The test now lets the wave pass, and allows 238 records instead of 1,000, on ten seeds.
- `TestResumedHostOnABusyMachinePullsOnlyForAMessage` failed on 7 of 30 seeds, and was right to. A message did not start a pull that had already been deferred, and waited up to 250 ms.
