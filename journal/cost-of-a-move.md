# What starves among 16,000 daemons, and what a move costs

The targets for `zones` are at most 0.1% starved starts in the worst 10 s, and at most 2% of the starts with an address that was released in the last 10 s. A *move* is a start that requests a specific address, which another host released 1 s earlier.

**The first target is missed, by ordinary starts as well as by moves.** The second is at its limit.

## Real daemons

Each column is one run of 16,000 daemons on 140 virtual machines of 8 cores, with round trips of about 3 ms and 14% to 16% steal time. 13% of the starts that needed no peer were late too, so the tails describe the machines as much as Ringlet.

| | `zones`, e7849f9e | `zones-faults`, 9b4a30c0 | The same, hosts without a fault |
|---|---|---|---|
| Starts | 483,376 | 486,105 | 436,939 |
| Starved | 2.19% | 2.59% | 1.82% |
| In the worst window | 4.60% | 17.6% | |
| **Ordinary starts**, starved | 3,820 of 475,627: 0.80% | 5,568 of 478,536: 1.16% | 1,675 of 430,179: 0.39% |
| In their worst window | 3.66% | 15.7% | |
| On a bursting host | 2,676 | 3,804 | 489 |
| A joiner's first start | 1,077 of 1,538 | 1,147 of 1,537 | 1,137 |
| A joiner's later start | 64 | 34 | 34 |
| Any other host without space | 3 | 583 | 15 |
| **Moves**, starved | 6,777 of 7,749: 87% | 7,017 of 7,569: 93% | 6,274 of 6,760 |
| Inside a site | 5,457 of 6,427 | 5,721 of 6,269 | 5,144 of 5,628 |
| Between sites | 1,318 of 1,318 | 1,242 of 1,242 | 1,093 of 1,093 |
| Refused | 2 | 54 | 37 |
| Median inside a site, between machines | 21.5 ms | 21.4 ms | |
| Median inside a site, on one machine | 7.7 ms | 8.4 ms | |
| Median between sites | 68 ms | 63 ms | |
| **Reused within 10 s** | 2.00% | 2.62% | 2.57% |
| By a move | 1.60% | 1.54% | 1.54% |
| By an ordinary start | 0.40% | 1.08% | 1.04% |

The testbed's report gives the two kinds of start. The causes come from a one-off script over the histories, for which a founder is bursting if it has 60 starts within 5 s of the start in question.

- In `zones`, no ordinary start starved in the 40 s before the mass join that had no burst.
- Every successful move counts as a reuse within 10 s, because the workload asks for it. Moves are 3% of the starts between bursts.
- The guess from 560 daemons, that moves between sites are nearly all that starves, is wrong here. They are 12% of the starved starts of `zones`, and moves inside a site 51%. On one machine a dial costs no round trip.

## The steps of a move

Two hosts of a large site almost never have a link. A dial takes two round trips, for TCP and TLS; the first message follows the dialer's hello without waiting. A sync that a frame waits for is two system calls, for the log and for the marker's directory.

| Step | Round trips | Syncs that nothing overlaps |
|---|---|---|
| The claimant logs the claim, and dials the owner | 2 | 0, formerly 1 |
| The request and the grant | 1 | 1, or 0 for an export |
| The claimant logs the allocation | 0 | 1 |
| **Inside a site** | **3** | **2** |
| The owner logs the export, and dials a relay voter | 2 | 0 |
| The relay dials 12 voters | 2 | 0 |
| The write to the relay and the voters, and their acknowledgements | 2 | 1 |
| **Between sites** | **9** | **2** |

| Simulated median of 9 moves, round trip 3 ms | Syncs of 1 µs | Of 2 ms, before | Of 2 ms, now |
|---|---|---|---|
| Inside a site | 9.4 ms | 15.4 ms | 13.5 ms |
| Between sites | 28.7 ms | 34.7 ms | 32.6 ms |
| Between sites, all links open | 9.6 ms | 17.5 ms | 17.5 ms |

With round trips of 3 ms and syncs of 0.6 ms, the floor is therefore 10.2 ms inside a site and 28 ms between sites. Even with all links open, an export takes 3 round trips and 4 syncs, or 11.4 ms. Moves between sites are 0.5% of the starts between bursts, so they alone exceed the target on such a network. With round trips of 1 ms, the simulator has 4.4 ms inside a site and 10.8 ms between sites, or 5.6 ms with open links.

## Changes

| Change | Gain, simulated | Kept |
|---|---|---|
| The claim's sync starts with the dial, instead of after the handshake. | One sync for each move that dials. Not measured on real daemons. | Yes: `TestStaticClaimSyncsDuringItsDial` |
| A relay counts a request's acknowledgements for 500 ms. Today it forgets the count after 10 ms, so a later acknowledgement that completes the majority is held for up to 10 ms. | 10 ms for an export whose fourth and later acknowledgements take 30 ms | No. Its timing leads the seed of `TestHubsCollectTheSurplusOfDepotsAheadOfDemand` into [N459](bugs/n459-rebalancing-without-demand.md). |

## Remaining steps

They are ranked by the starved starts of `zones` that each concerns. None had been tried then, except the last. [Datagrams](datagrams.md) have since replaced the first and the third, and the relay now keeps its count.

| Step | Starts | Cost or doubt |
|---|---|---|
| Send a claim inside a site over the standing links of a matchmaker, if both hosts have the same one. | 5,457 | 2 round trips and no handshake; through two matchmakers it is 3 again. A busy matchmaker would delay claims. |
| Refill a bursting host earlier or by more. | 2,676 | Only 2.8% of those hosts' starts waited, but for a median of 117 ms. Measure on machines without steal time first. |
| Keep a site's voters linked, or let few of them relay. | 1,318 | Saves 2 of 9 round trips and 12 handshakes. It brings a move under 10 ms only where a round trip is about 1 ms. |
| Let a joiner get space together with its admission. | 1,077 | They alone are 0.4% of the starts during the mass join. |
| Fix N459, and then keep the relay's count. | 1,318 | At most 10 ms each |
