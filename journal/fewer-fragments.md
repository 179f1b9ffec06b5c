# Fewer fragments in waves and in a mass failure

With [size classes](size-classes.md), `waves` ended with 8.99 to 9.11 CIDRs per host on 1,800 daemons, against a target of 9, and `mass-failure` with 65,000 to 74,000 ranges. Figures here are simulated with `tools/simulate-space` unless marked.

## Where the routes of `waves` come from

A log of every grant on 225 hosts showed a cliff. The founders' shares were 3.3 CIDRs per host, and the first six waves raised that only to 4.2. By then nearly every /26 had a surviving container, because the eight waves start more containers than the block has unused addresses. The last two waves had to take about 19,000 addresses as /27s and /28s, at about two new CIDRs each. So the choice of donors matters little, and the number of borrowed addresses decides.

Each option by itself, with `-preset waves -hosts 113 -fill 0.28`, which has the same cliff. Means of seeds 1 and 2; differences under 0.3 are noise.

| Option | CIDRs per host at the end | At the peak |
|---|---|---|
| None | 9.87 | 10.34 |
| **Founders' shares of 512 or 1,024 (chosen)** | 9.12 | 9.60 |
| Founders' shares of 512 or 640 | 9.71 | 10.29 |
| Return rate in proportion to a host's ranges | 9.92 | 10.71 |
| A 30 times higher return rate | 9.75 | 10.35 |
| The same, also for addresses in their reuse delay | 8.61 | 10.05 |
| An idle reserve of 32 instead of 64 | 9.95 | 10.51 |
| No reserve for stalled disks in a fast burst | 9.89 | 10.38 |
| The last two, and a burst watermark of 40 instead of 96 | 9.05 | 9.32 |
| At most 16 required addresses above the watermark | 9.80 | 10.30 |
| Orders for 1.5 s of demand instead of 5 s | 10.17 | 10.82 |
| A CIDR loses a class if it takes 3 halvings to cut it out | 9.50 | 9.93 |
| The same from 2 halvings | 10.00 | 10.35 |

The guess that unused fragments wait for the return rate was wrong: nearly all of them hold a container or are in their reuse delay. Returning delayed addresses only moves the same returns 30 s earlier and hardly lowers the peak, and a return carries no delay. A lower watermark spends the time that a slow grant has. The lost class gained only 0.2 beside the new shares (five seeds), took 12% more grants, and cost `waves-75` one CIDR per host. None of these was committed.

The new shares apply from 100 founders on. Added blocks keep the old division, which every daemon must compute alike. Before and after all changes of this page, on seeds 11 to 13, which were not used for tuning:

| Workload | CIDRs per host | Early reuse, % | Starved starts |
|---|---|---|---|
| `waves`, 225 hosts | 9.37, then 8.36 | 0.0, then 0.0 | none |
| `split-surge`, 113 hosts | 3.97, then 2.72 | 0.0, then 0.0 | none |
| `leak`, 113 hosts | 12.84, then 12.04 | **2.4, then 3.3** | none |

One run of `waves` on 1,800 real daemons (seed 32, one machine of 32 cores, data in memory) ended with 8.02 CIDRs per host and 11,371 ranges. It had no refusal, and starved 9 of 906,666 starts.

## Where the ranges of `mass-failure` come from

Its free space ends as single addresses, and moving one adds two ranges and about four CIDRs. About 30% of the moved ones were never used. Traces of the orders showed four causes:

1. Rebalancing moved single addresses as soon as a site had under 64 free per host, and the optional part of an order under 32. They now take CIDRs of 4 until the means are 12 and 6.
2. A resumed host with 323 waiting starts ordered all of them three times in 30 ms, and all three orders were filled. It now repeats such an order after 500 ms, and relies again on an order that turns out to be an export.
3. Every donor of a suspended host dialed the voters and made its own quorum write, first for a sixteenth of its space. The matchmaker now collects these addresses, with the code that serves other sites. It also retried one refusing source up to 32 times.
4. Urgent orders took donors' last addresses, also for their part that was not urgent. Such a donor then ordered nothing for 10 s, so its next start waited. A donor now keeps up to 4.

| Step | Setting | Ranges per host | Refusals per run |
|---|---|---|---|
| None | 113 hosts, `-cpu 0.08 -fsync 2ms`, 2 seeds | 67.6 | 0 |
| 1, for rebalancing alone | | 54.3 | 0 |
| 1, for orders alone | | 62.4 | 0 |
| The new shares alone | 225 hosts, `-cpu 0.04 -fsync 2ms`, 4 seeds | 43.8 | 120 |
| With 1, 2 and 3 | | 30.4 | 59 |
| With 1, 2 and 4 | | 28.1 | 223 |
| With all | | 29.2 | 96 |
| None | The same, on the new seeds 11 to 16 | 43.9 | 318 |
| All | | 34.8 | 199 |

Refusals vary from 0 to 400 between seeds, so their differences are weak evidence. Those that were traced are on resumed hosts, whose twenty-fifth of a core is taken by handshakes.

Tried without a gain:

- Rebalancing that never takes single addresses: 56 starts of `scarcity-one-site` waited, against none.
- No estimate of unread requests: 29.4 ranges against 29.2.
- No 10 s pause after giving up a reserve: 31.0 ranges, and 15% more grants.
- Leaving served waiters out of the burst rate: 65.7 ranges against 67.6.
- A new timeout for an export that is announced after 350 ms, and no direct orders while resuming: 194 refusals against 199.

## Tests that fail on other seeds

The refill tests ran on 40 to 60 other seeds, before and after the changes.

| Test | Cause |
|---|---|
| `TestSideOfACutUsesAllOfItsSpace` | A fault. Each wake-up postponed the next round of probes, so a host reached 29 of 39 members before it refused. |
| `TestBurstHedgesPausedDonors` | One run in ten met no paused host. The test now also pauses the host's matchmaker, and then showed a fault: timeouts kept growing after a matchmaker had answered at once. It failed on 3 of 40 seeds before that fix, and on 1 of 60 after. |
| `TestIdleRingShrinksAndComesToRest` | One run in five or six ends up to 13% over its limits. The three that were read had only ranges of at least 64 addresses. |
| `TestBurstIsRefilledBeforeAnyStartWaits` | One run in 16 takes 11 or 12 grants instead of 10. No start waits. |
| `TestSlowDisksCauseNoRefusal` | 1 of 120 seeds fails 4 starts, whose grant took 1.7 s with fsyncs of 0.8 s. |

`deploys` starved no start on 8 seeds with 450 hosts, and none in one run of 450 real daemons (seed 33, data in memory). With 113 hosts, 1 of 40 seeds exceeded 0.1% in its worst window (none before): a whole site ran out of addresses, and an export took 260 ms.

## Processor time

Each inventory listed all of a host's CIDRs twice, and each transfer copied all of its sets. `BenchmarkFragmentedDonor` has one simulated claim, on both hosts; one run each on a busy machine:

| Donor's ranges | Before | Counting 64 addresses at a time (chosen) | Recounting only changed /26s |
|---|---|---|---|
| 100 | 0.46 ms | 0.38 ms | 0.39 ms |
| 2,000 | 1.7 ms | 0.73 ms | 0.80 ms |
| 50,000 | 20 ms | 2.1 ms | 0.77 ms |

The last option keeps state, and roaring expands containers to 8 kB to subtract them, which an ordinary host would pay for each /16 in which it has a range. No daemon has had over 1,700 CIDRs, so this code cannot alone explain stalls of a second.
