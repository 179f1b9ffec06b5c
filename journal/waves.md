# Spreading the ring in waves

## Problem

At commit 4c224661 a steady host sent 14 pushes and summaries a second, and each woke a peer for about 135 µs. Every hop decoded a push, encoded it again for each link, and encoded it a third time for the log. Each pull sent a version vector with an entry per writer and scanned the ring: 64 kB and 7.5 ms at 20,000 hosts, even if it fetched nothing. Each pull also started an audit. Every gateway link carried every record, so a depot received each one several times. There were six ways to spread the replica: pushes, replays on direct links, pulls by vector, pulls by hash, audits and lazy summaries.

## Options

| Option | Outcome |
|---|---|
| Only slower timers: a token bucket on the existing pushes | Built and not landed. With records a second apart, the replay on a direct link stopped working: 20 causal messages caused 237 pulls instead of 1. The vector's cost stayed. |
| A numbered stream of waves per site, and a vector of stream positions | Not built. Each change of a root starts a stream, so the vector needs pruning, and a pruned vector no longer describes the replica. A restored disk can repeat a number. With 303 sites, each wave would carry 303 positions. |
| Waves as a hint, and hashes for every causal message | Not built. Under load two rings differ by seconds of records, and a comparison of 10,000 records takes 850 kB and 97 ms. |
| Keeping the encoded waves for catching up | Not built. They name hosts by member tables that a late reader no longer has. |
| **One tree for the fleet, waves named by content, and a history of spans** | Chosen, `8f89149b`. |

A wave's "number" is the digest of the ring that it produces. That removes the reason for the audit: a vector entry could be wrong after a restore, and a digest cannot.

The hard part is the upper bound. To answer a pull, a host must know which of its records a wave may lack. Matching records by content fails when one is superseded on its way up. So a wave acknowledges an index of the child's history, and the parent translates its own acknowledged index through receipts. The history holds only spans, at 8 bytes each, and an answer reads the current records from the ring. The same history replaced the queue of pushes.

[Gossip](../docs/internals/gossip.md) has the rules. `model/waves` checks eight of them, and the simulator checks each host's newest checkpoint against the ring of its wave. Neither covers the ID of a partial wave, which only `TestCausalMessageIncludesTheBacklogOfPartialWaves` exercises. The model was written after the first version of the code, and before it landed.

## Each change's gain

**Simulated**, `BenchmarkGossip`, 1,800 hosts in three sites, one seed, at 100 and at 1,000 grants a second. It runs for 4 s, so it includes the token buckets' burst.

| | Frames per host and second | B/s per host | Slowest record |
|---|---|---|---|
| Before, `9bfa6016` | 16.6; 18.9 | 2,103; 12,135 | 0.47 s; 0.49 s |
| Waves | 7.6; 9.0 | 1,402; 9,363 | 1.6 s; 1.9 s |

Under a lasting load of 100 grants a second, 5,900 simulated hosts in 102 sites sent 2.0 frames and 1.1 kB per host and second, without a pull. While the root and 400 others were paused, they sent 7.3 frames a second.

`BenchmarkLearnedRecord` is the real time to receive, merge, log and relay a record, with the simulator's overhead, in three alternating runs on a loaded machine: 2.6, 1.8 and 2.7 µs before, and 0.88, 0.84 and 1.2 µs with waves.

**Real daemons**, `mass-failure` with 340 on six cores, one run each. Other changes landed between the two, and the first was built with cgo, so only the overlay's own counters compare.

| Per host and second | First version of the tree | With its repair, `968f2e99` |
|---|---|---|
| Notices of the tree | 7.5 | 0.18 |
| Summaries | 4.8 | 1.6 |
| Pushes and waves | 3.1 | 1.85 |
| Records pulled; of those, new | 155; 35 | 23; 13 |
| All frames; refusals in the run | 33; 989 | 21; 0 |

Random compaction thresholds (`dad0a834`) were not measured by themselves.

**Catching up**, simulated, 30 hosts at 300 grants a second, as records pulled per new record:

| | Site split | A tenth paused |
|---|---|---|
| Checkpoints alone | 6.4, and five comparisons by hash | 3.8 |
| Also the peer's index that the link has already, and a denser sample of waves | under 4.2, none by hash | 1.9 |
| Also a new token bucket when a link changes its role | under 4.2 | 1.6 to 1.75 |
| The limit of the test with version vectors | 4.2 | 1.5 |

So a pull no longer scans the ring, but it fetches more: the peer's uncovered records, of which the host may have some.

**The tree**, simulated, 300 hosts in three sites with 2% of a core each, per host after the root is killed, over three seeds:

| | Frames | Changes of a parent |
|---|---|---|
| First version: one entry per site, the one with the least node ID | 280 to 790 | 20 to 56 |
| Any number of entries into a hub; a working parent is kept unless another gains two levels | 216 to 375 | 13 to 23 |
| A new root waits longer, the greater its node ID | 142 to 163 | 9 to 11 |
| For 1.5 s, at most three more levels under the same root | 33 to 41 | 2.5 to 3.2 |
| **At most two** | 25 to 28 | 1.9 to 2.4 |
| At most one | 21 to 26 | 1.8 to 2.2 |

One more level would often forbid the only other parent, which is one level deeper.

## Overload

With 1,800 daemons on 32 cores, the first version (`82564739`) did not recover from `mass-failure` in two of three runs, and pulled six records for each new one. While waves are late, every host's uncovered records grow, and each pull fetches them all. Besides the changes of parents, four things started such pulls. `2d461c0e` removed them:

- every new direct or standing link;
- every new gossip link, although it then became lazy;
- an answer that took over 2 s, after which the host asked another peer too;
- 10 s without a wave, after which every lazy link compared hashes.

Real daemons, `mass-failure` with 500 on six cores, one run per line. The machine's other cores had a varying load, which was highest in the second and third run.

| `2d461c0e` | Fewer polls for splits | Records pulled per host and second | Frames | Needless refusals | Slowest refusal | Reclaim, median |
|---|---|---|---|---|---|---|
| No | No | 322 | 29 | 2,266 | 10.4 s | 33 s |
| Yes | No | 291 | 62 | 6,032 | 9.6 s | 62 s |
| Yes | No | 331 | 85 | 3,491 | 6.2 s | 80 s |
| No | Yes | 179 | 22 | 105 | 2.7 s | 18 s |
| Yes | Yes | 90 | 22 | 34 | 1.95 s | 19 s |

So the change halves the pulls, but did not end the overload by itself. In both runs with it alone, over half of the frames were polls, answers and reports about splits, from hosts whose voters were slow. Whether it provoked those, or the machine's load did, is not known. The runs with fewer polls had a draft of `dfaae7b9`, and also about 1,000 refusals each without a proven donor. In the simulated overload of K28, the records pulled per new one fell from 5.2 to 2.5.

## Wrong guesses

- **I expected the count to infinity to be harmless.** The tree of one site had a hold-down of 50 ms, which is enough on an idle network. Across sites and on busy processors it is not. With 400 real daemons, the first version changed each host's parent 33 times in `mass-failure`, and pulled ten records for each new one.
- **One entry per site looked best for thin links.** But a spoke has one link anyway, and each link that a rebooted host opened to another site could become the entry and rebuild its whole site, twice.
- A link that became the parent kept the token bucket of its lazy summaries. The last record after a heal then took 6.3 s instead of under 3.5 s.
- A checkpoint first skipped over pulled records although some were in the peer's uncovered spans. A child's receipt could then have counted as covered. Those spans now precede the records in the history.

## What it costs

- Under load a record takes up to 3.5 s to the last host instead of 0.5 s. On a quiet fleet it still leaves at once.
- The parent's timeout of 750 ms is gone, because a timeout must not add work. A paused host delays its subtree until its links fail, after 5 to 7 s.
- A causal message on any link but that to the parent costs its receiver one round trip.
- The history takes up to 2 MB.
- Every link to an older daemon pushes, and its vector does not advance for upgraded hosts. At first that held for all links below cluster version 5; [pull-coverage.md](pull-coverage.md) has that change and the later ones.

## Reaching a fresh address

A donor and its recipient learn a grant in the same exchange, and each updates its routes at once. With BGP each announces its own routes, so gossip plays no part. Otherwise each previous owner forwards. `TestAddressIsReachableThroughAChainOfGrantsThatNoGossipHasSpread` kills the daemons of the sender and of the earlier owners, and passes three previous owners in the modes `all`, `auto` and `vxlan`. With the sender's daemon stopped, `BenchmarkGrantedAddress` takes 0.9 ms at p99, over one previous owner.

No host forwards for a takeover, so an epoch with takeovers ignores the token buckets. Two gaps remain under load, each up to the delay of a wave: an address that moves four times through the tunnel, and a donor that stops forwarding right after its grant.

## Not done

- **Floods on the tree only.** Refill and membership no longer flood after a timeout. The remaining floods were 0.4 of 33 frames per host and second in `mass-failure`, and most are sent once, so losing a paused host's subtree would cost more than the other links do. The budget and the filter stay for them.
- A resumed host starts its pull after at most 2.5 s. Spreading those pulls further gained nothing measurable in the prototype.
- A new parent and its child still pull each other's uncovered records, and so does the receiver of a causal message. A pull whose link fails starts again from its first page.
