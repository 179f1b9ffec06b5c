# N445: a burst of first starts in many pools is refused on saturated hosts

**Found by.** The testbed's `pools-burst`, at 67 daemons per core. It fills 32 empty pools to 80% in 20 s, at 13 times the fleet's peak rate per host. Over half of the starts of its first second are first starts.

**Cause.** The same few hosts are the matchmakers of all pools, and each pool talked to them on its own. In the simulator, nine of ten frames were reports and totals. The senders were idle, so nothing slowed them, and each pool's timeout then added orders, probes and dials. A first start also needed a donor behind the matchmaker, and so four passes through its backlog.

## What each change gained

Simulated: 24 hosts with 0.2% of a core each make 384 first starts in 16 pools within a second. The changes are cumulative. A range covers 8 seeds.

| Change | Refused |
|---|---|
| None | 328 |
| All pools' messages to a peer share a frame, and a newer inventory replaces an older one | 258 |
| The pools share one rate of retries | 230 |
| One frame with orders at a time for each peer | 174 |
| Matchmakers hold the unused addresses, and a first order is small | 97 |
| A host handles its messages to itself before it sends the frame | 12 |
| Tried and dropped: a first order of 8 addresses instead of 4, to save the second order | 40 to 88, from 17 to 54: the stock ran out |
| No order for a reserve while a request waits | 12 to 48 |
| Totals and site sums wait longer, and an overdue inventory is postponed | 0 to 26 |

Batching alone gained little, because a sender that is not busy has nothing to batch. The receiver has to set the pace.

Real daemons, `pools-burst`, on a machine that other work shared:

| Code | Daemons, cores | Refused |
|---|---|---|
| Before | 200, 3 | 1,321 of 19,900 |
| With the changes above | 134, 2 | 13 of 9,950 |
| Also with a delayed second dial | 134, 2 | 355 |
| Also with 350 ms for a matchmaker's first answer, and a linear check of the plan | 134, 2 | 0 |
| The same, with three seeds | 200, 3 | 173, 0, 0 |

We guessed that handshakes were the rest of the cause, but the delayed dial alone did not help, and its own gain is unproven. That run had 1,602 timeouts instead of 235. A profile showed that every preamble made the receiver rebuild all pools to validate them, which took 9% of all processor time while pools were added.

The run with 173 refusals had a third more exports than one without. In a burst the users' reports are late, so a site seems to have lost what its matchmakers have granted. We infer that the balancers then exported the stock, so they now pause on an overloaded host. One run since then, of 134 daemons on 2 cores, refused none.

## The last refusals

At 0.2% of a core a host handles 66 frames a second, and gossip takes about half of them. Those starts now [outlast their deadline](../starved-deadline.md). None of eight seeds has a refusal, and `TestFirstStartsInManyPoolsOnStarvedHostsAreServed` runs three of them. `TestFirstStartsInManyPoolsOnSaturatedHostsAreServed` has 0.5%. The testbed's daemons have 1.5%. The run with 256 pools on real daemons was not repeated.
