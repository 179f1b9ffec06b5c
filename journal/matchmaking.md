# Matchmaking instead of hints

[refill.md](refill.md) describes the first release's policy, which this replaces. A start is *starved* if it waited over 10 ms for a peer or was refused.

## The problem

On 1,800 real daemons at 90% to 100% full, with releases on other hosts than the starts, 31% of starts waited and 13,065 were refused needlessly. Each grant cost 11 requests and 6 dials. The simulator had not shown it, because it had no such workload, and computation was free.

## Step 1: a simulator that shows it

`simulate-space` now charges 30 µs per frame, 30 ns per byte and 1 ms per handshake. The constants come from an earlier throwaway model, and were not fitted again. The workloads mattered more than the charge: the first release starves 17.7% of `scarcity` on a full core and 18.0% on a tenth. The charge shows in `deploys`, with 0 needless refusals on a core and 3,014 on a tenth.

## Steps 2 and 3, simulated

- **Small fix** (commit 2059d2e, removed by 646cc2f): addresses in their reuse delay count as spare, and hints travel every 250 ms.
- **Matchmaking** (commit 646cc2f): see `docs/internals/space.md`.

450 hosts on a tenth of a core, seeds 1, 2 and 3. The last two columns ran on the same base (228d11c), with tree push and 2 ms round trips inside a site. The first release ran one seed, with neither.

| | First release | Small fix | Matchmaking |
|---|---|---|---|
| `scarcity-overfull`: starved up to 97% | | 0.32, 0.30, 0.25% | 0, 0, 0 |
| 97% to 99% | | 5.8, 5.9, 10.9% | 0, 0.02, 0.35% |
| whole run | 33% | 14.7, 14.5, 16.3% | 6.4, 6.4, 9.4% |
| needless refusals | 1 | 3, 5, 0 | 0, 0, 0 |
| requests per grant | 10.2 | 5.8, 5.5, 5.9 | 1.5, 1.5, 1.6 |
| dials per grant | 5.0 | 3.1, 3.0, 3.2 | 0.08, 0.10, 0.08 |
| `deploys`: starved | 29.5% | 0.20, 0.62, 0.02% | 0, 0, 0 |
| reused within the delay | 35% | 46, 46, 46% | 43, 42, 43% |
| ranges per host at the end | 18.7 | 5.0, 4.9, 3.9 | 9.1, 9.1, 8.7 |
| `scarcity-one-site`: starved | 40.8% | 0.85, 1.12, 0.98% | 0, 0, 0 |

The small fix alone, on the first release's base, took `scarcity` from 18.0% starved to 0.18%, and `deploys` from 29.5% to 0.01%. So it is most of the gain below 97%. Matchmaking wins above that, and in cost. It loses in ranges after deploys, because a grant is now up to several aligned blocks, and an order is spread over four donors while some are paused.

At 1,000 releases a second, 11% of a /14 is in its reuse delay. Above 89% full, early reuse is therefore unavoidable: it is 59% to 62% of the starts under both policies.

## On real daemons

`scarcity-overfull`: 1,800 daemons on 36 machines of 8 cores, with round trips of 2 to 3 ms inside a site and 30, 55 and 80 ms between sites. The policy was tuned on this workload.

| | Small fix, on 228d11c: seeds 3, 5 | Matchmaking: seed 3 on 228d11c, seeds 5 and 6 on acd2da0 |
|---|---|---|
| Starved at 90% to 97% | 0.05, 0.03% | 0, 0, 0 |
| 97% to 99% | 12.8, 15.7% | 0.24, 0.42, 0.23% |
| 99% and over | 81, 83% | 41, 46, 39% |
| Whole run | 17.8, 19.0% | 8.0, 9.0, 7.6% |
| Refusals | 866, 809 | 274, 345, 279 |
| Needless refusals | 0, 37 | 0, 0, 0 |
| Slowest refusal | 1.94, 1.98 s | 1.51, 1.56, 1.51 s |
| Requests per grant | 8.2, 9.0 | 1.74, 1.66, 1.65 |
| Dials per grant | 5.7, 6.2 | 0.03, 0.07, 0.05 |
| Sent per host, mean | 26.3, 27.6 kB/s | 8.2, 8.6, 8.2 kB/s |
| Busiest site pair | 520, 372 kB/s | 118, 85, 80 kB/s |

The runs alternated. Seed 4 on 228d11c lost the histories of three machines; the rest had 8.4% starved and no needless refusal. The busiest hosts still send about 65 kB/s. A request is one order from a host. Matchmakers forwarded another 2.4 per grant in seed 3, over links that were already open. Two further runs never founded their cluster, probably because their daemons started while the previous run's were still stopping. A pause between runs ended that.

## What the first real run found

It had 3 needless refusals and 2.0 dials per grant, which 450 simulated hosts had not shown. When one site ran empty before the others, a host flooded a want, and hosts that had had space for 250 ms answered. Every waiting host then worked through the flooded list of offers, one dial each, and meanwhile sent its matchmaker no order. So space sat unclaimed, which caused more offers: 44,432 direct requests, of which 95% were refused.

| Change | Gain by itself |
|---|---|
| Offer only after 800 ms with space, and limit direct requests | Real: direct requests 44,432 to 967, dials per grant 2.03 to 0.07, needless refusals 3 to 0 |
| A host with recent starts keeps two addresses even when the mean is below two | Simulated: starts that waited 2,880 and 2,860 to 1,353 and 1,348. Real, with the overlay's cheaper causal messages: starved at 97% to 99% from 7.4% to 0.24% |
| Site totals every 150 ms instead of 50 | Simulated: busiest site pair 47, 49, 53 kB/s to 30, 31, 35. Real: 118 to 85 and 80. One of 45,000 simulated starts of `scarcity-one-site` starved, against none |

The first limit on direct requests was one per 700 ms, which is slow on the small side of a cut. Now a host takes one random offer from each list.

## Where the design left the outline

- **Orders without a source are parked** for 400 ms, instead of polling every 100 ms. Polling was not built.
- **The fallback is the first release's wire protocol**, not a random walk plus adoption of orphans. One mechanism then covers islands, paused matchmakers and old hosts.
- **Every matchmaker answers at once.** That separates a silent matchmaker, which suggests overload, from a silent donor. With half of 12 hosts paused, a burst's slowest start took 413 ms when both lengthened the timeout alike, 71 ms when a silent donor counted a quarter, and under 10 ms when the next order was also spread over four donors.
- **A matchmaker reports to itself.** Before, two hosts that were cut off together could miss each other's space although one was the other's matchmaker.

## Wrong guesses

- **Slow disks.** With 800 ms fsyncs, 6 of 24 seeds had refusals, and 1 of 16 under the old policy. Scaling the export timeouts was the guess, and left 5 of 24. Nearly all were at a host's first refill, before it had measured any slow grant. A low watermark of 4 s of sustained demand left 2 of 24, with 1 and 3 refusals.
- **Longer timeouts after slow grants.** One late grant from a paused host left a timeout of over 1.5 s, so a later lost order was never retried in time: 1 in 2,000 fault schedules. A waiting request now caps the timeout.
- **Queued exports** kept their addresses from their own site for 5 s while no quorum answered. The real-daemon test of a site without a quorum caught that in 3 of 6 runs on a loaded machine.

## A site without a quorum

Commit 4aa8a3e locked all 150 free addresses of three surviving hosts in exports (`test/cluster/export_test.go`). Now one batch is pending at a time, and it takes a sixteenth of the free space unless an export has completed in the last 3 s. A quorum that is lost within those 3 s still costs one whole batch.

## Size

The central type had 129 methods. The largest now has 13, and there are 34 named durations against 44. The code is longer, not shorter: 3,800 lines against 2,800, with claims and handovers.
