# K29: four refill tests passed only on their pinned seeds

**Found by.** A model that ran the tests on other seeds; see [fewer-fragments.md](fewer-fragments.md). All figures are simulated.

## `TestBurstHedgesPausedDonors`: a wait in the logic, fixed

**Symptom.** On 12 of 400 seeds, a start waited 100 to 250 ms although four running hosts had space.

**Cause.** Every donor that the host's matchmakers and neighbors could lead it to was paused. Its orders timed out for 140 ms before it ran out of addresses, but it dialed other members only after a start had waited 100 ms, and then one at a time.

**Fix.** In a site of up to 64 hosts, a host with urgent demand whose order has timed out probes 8 members before any start waits (`probeBeforeExhaustion`). None of the 400 seeds fails now.

**Tests.** `TestBurstFindsADonorWhileEveryLinkedHostIsPaused`, in which a start waits 203 ms without the fix. The original test runs on 16 seeds.

**Cost.** Up to 8 dials per timed-out order, at most every 100 ms. With 113 hosts, `mass-failure` and `herd-1s-split` starved and refused the same numbers of starts on six seeds each. No message changed.

## `TestIdleRingShrinksAndComesToRest`: the test was wrong

On 141 seeds the ring ended with 17.6 ranges (deviation 3.6, at most 29) and 32.4 CIDRs (deviation 5.4, at most 49). The limits of 24 and 40 lay inside that spread, and 13 seeds exceeded one. The remaining ranges are over half of their owner's free space, or border only on other sites and exceed what the site may export. Both rules are intended.

The same limits now apply to the mean of 10 seeds. On each seed the test also requires that no host could return another range. That holds on 150 seeds, so no round was missed.

## `TestBurstIsRefilledBeforeAnyStartWaits`: the test was wrong

No start waits on any of 150 seeds. On 13, the burst took 11 to 13 grants instead of at most 10, because its last order is larger than any donor's spare space and is split. On 5, a host ended with 367 to 431 free addresses instead of under 350, because that order came late in the burst.

Both limits now apply to the mean of 16 seeds. Each seed must have no waiting start, at most 10 orders, and under 550 free addresses on each host, which is the low watermark plus one order.

## `TestSlowDisksCauseNoRefusal`: open

**Symptom.** With syncs of 800 ms, seed 102 fails 8 of 11,468 starts (3 before the fix above). The other 159 of 160 seeds fail none.

**Cause.** The site's free addresses were all in reserves, which only urgent demand may take. The host therefore got no grant until it had run out. A frame leaves only after its sender's pending sync, so an order and its grant can take a sync on the host, the matchmaker and the donor: 2.4 s were traced, against a deadline of 1.5 s.

**Why it stays.** The donor's sync is needed for uniqueness. Sending orders ahead of the other two would change the protocol, and was not tried. Higher watermarks and earlier urgency were tried before, and failed: see [paused-donors.md](paused-donors.md). It is a case of K17.

**Test.** `TestRefillOutlastsTwoSlowSyncs` is the expected failure. It sets up two consecutive syncs, and fails on each of 150 seeds. Seed 102 itself is not pinned, because any change of a message's size can make it pass.

## `TestBurstDuringSplitWaitsForNoPeer`: open

A start waits for a peer on 2 of 24 seeds, both on a80d4a5 (seeds 4 and 18) and now (1 and 18). On seed 1, five starts wait, each under 10 ms. On seed 18, over 130 are late on both commits. The cause was not traced, and no fix was attempted. Seed 1's wait is an expected failure; its other assertions, and all of the later seeds', still apply.
