# A mass join among 16,000 hosts

**Problem.** In `zones`, 1,600 hosts join within a minute. The last run on 140 machines before these changes, [on e2652841](where-the-time-went.md), had:

| Measure | Result |
|---|---|
| From a joiner's start to its first address | Median 1.15 s, p99 3.8 s; 1.9 s on machines with under 15% steal time. The target is 3 s. |
| Joiners whose first start waited over 10 ms for a peer | 1,127 of 1,548 |
| A record's time to the last host, median | 2.2 to 2.9 s, and 1.1 s without joins |
| Processor time of a seed | 14% of a core, 70% of it for joiners' queries |

[An earlier analysis](record-spread-at-16000-hosts.md) ranks the causes. No figure below is from 16,000 daemons.

## The floor

| Step | Bytes | Round trips | Syncs |
|---|---|---|---|
| Dial a seed, and then a member | | 6 | 1, for the node ID |
| Fetch 17,600 rows of member tables | 1.7 MB before compression | 1 | 0 |
| Fetch 100,000 ranges | 0.83 MB | 1; it takes 25 pages today | 0 |
| Admission: dial a voter, which writes to the others | | 4, or 6 if that voter must dial | 2 |
| Dial a matchmaker, and get a grant | | 4 | 1 |
| Allocate | | 0 | 1 |

With round trips of 3 ms, syncs of 0.8 ms and 1 Gbit/s, that is about 75 ms. Decoding and merging the state once adds about 100 ms.

Between two real daemons on one machine, with that state, a joiner had the tables after about 50 ms and the ring after 207 to 298 ms. Both together used 460 to 590 ms of processor time: 36% for Go's collector, 26% to decode, merge and log, and 18% to answer. So the fetch is within three times its floor. The large gaps were waits: for a busy seed, for a random delay, and for a refused order.

## Changes

All figures are simulated unless they say otherwise. `BenchmarkMassJoin` runs overlays only, with 9 joins a second for 20 s and 8 seeds. Its *large state* has 320 hosts, 4,000 further rows and 15,000 records on 4% of a core each. Its *large tree* has 2,400 hosts. Each cell has the least and the greatest of three seeds.

| | Before | With the redirect | Also with the kept link |
|---|---|---|---|
| Large state: sent by the seeds for each join, kB | 257 to 291 | 3 to 10 | 5 to 7 |
| Time until a joiner has the state: median, s | 0.62 to 0.64 | 0.47 to 0.49 | 0.46 to 0.49 |
| The same, p99 | 0.97 to 1.04 | 0.78 to 0.89 | 0.81 to 0.86 |
| A record's time to the last host, p99, s | 1.7 to 2.2 | 1.8 to 2.5 | 1.6 to 1.7 |
| Large tree: parents changed for each join | 7.3 to 10.9 | 5.0 to 7.2 | 2.2 to 2.3 |
| Waves started, of which one root needs 30 | 74 to 106 | 39 to 61 | 30 |
| A record's time to the last host, p99, s | 2.5 to 2.6 | 2.1 to 2.8 | 1.4 to 1.7 |

**A seed redirects a joiner to a member of the joiner's site.** The seeds had 168 links for joiners, and a mass join needs several hundred. So most joiners were redirected to other joiners, some of which were still fetching. A member that is dead costs the joiner 1 s, and one that is paused 7 s, unless another of its three seeds answers.

**A surplus link of the tree stays open while the ring changes.** A join replaces three links between members, and about one of those led to a parent. We had blamed the joiners' links between sites for the late records, but the redirect alone removed those and gained nothing in that measure. The cost is at most one more link for each host on average.

**A joiner orders its reserve once it has a link to a matchmaker.** It used to send the first order to its own empty matchmaker, whose refusal delayed the next by 2 s. The time from admission to free space fell from between 1.6 and 2.3 s to between 7 and 16 ms, at a round trip of 3 ms. This was the cause of the starved first starts.

**A joiner reports `serving` once it has space, or after 0.5 s.** A start that follows the admission at once would still wait for those 16 ms. This change makes no address come sooner: it moves that wait from the first start to the host's readiness. With both changes, the starved first starts of `zones` with 400 hosts fell from 39 of 40 to 0, and the median time to the first address went from 325 to 328 ms.

**A new host's pages skip the supplier's history.** On the two real daemons, in three alternating runs of 10 joins, a join took 244, 210 and 193 ms instead of 298, 269 and 207 ms. It used 11% to 25% less processor time.

**The fetch counts toward the random delay of the admission,** which is up to 0.5 s. With 1,700 hosts and 25,000 ranges, the median time to the first address fell from between 548 and 570 ms to between 437 and 483 ms. Frames rose in two of those three runs. In six further pairs with 400 hosts they rose in two and fell in four, but the re-admissions rose in all, from a mean of 36 to 54 for 100 joins.

## Real daemons on one machine

340 daemons in four sites shared 6 cores, and 60 more joined within 20 s, during 125 starts a second. The runs alternate between 9bce0b70 and 7e27b51f, which also differ by other changes. All runs passed the checks for duplicates, losses and needless refusals.

| | 9bce0b70 | 7e27b51f |
|---|---|---|
| Starts that waited for a peer, of 2,685 | 58, 57, 59 | 0, 0, 0 |
| Start to first address: median, ms | 62, 70, 65 | 69, 79, 75 |
| The same, slowest | 211, 241, 176 | 275, 350, 220 |
| A record's time to the last host, p99, s | 1.5, 2.4, 2.1 | 1.3, 1.4, 1.4 |

**In so small a fleet, a join is about 9 ms slower.** Its state is small and its seeds are idle, so the redirect only adds a dial, and the driver polls for the later `serving`. Three earlier pairs shared the machine with a much larger run, so their times are omitted. In those, 9bce0b70 refused 1 to 3 starts needlessly, and 7e27b51f none.

## Rejected

| Option | Result |
|---|---|
| Keep every surplus link of the tree inside a site, also a joiner's link to its supplier. | The p99 of a record was 2.5 to 2.6 s in two of six runs. |
| Select a joiner's parent before its first pull, so that the parent does not pull the joiner's pages. It swaps two calls in `Replicator.HandleChange`. | A third fewer known records were pulled, which is 2% of all, and no time fell. Its timing made four seeded tests fail, one of them through [N465](bugs/n465-depot-burst-misses-the-last-address.md). It was not landed. |

## What remains

A joiner now [serves before it has the ring](joiner-before-the-ring.md).

- A joiner with the least node ID still becomes the root, which causes one election in about one mass join of 11.
- A host that is behind a recent joiner's first wave fetches the whole ring from it, because the joiner knows nothing of what older waves cover. About 30% of the sampled joiners of the large run fetched the ring more than once.
- The pages are sequential, so the supplier and the joiner never work at the same time.
- The slowest 1% of the large run's joiners were on machines with 60% steal time. No change here addresses that.
