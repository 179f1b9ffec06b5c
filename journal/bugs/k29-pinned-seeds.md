# K29: four refill tests passed only on their pinned seeds

**Found by.** A model that ran the tests on other seeds; see [fewer-fragments.md](../fewer-fragments.md). All figures are simulated.

## `TestBurstHedgesPausedDonors`: a wait in the logic, fixed

**Symptom.** On 12 of 400 seeds, a start waited 100 to 250 ms although four running hosts had space.

**Cause.** Every donor that the host's matchmakers and neighbors could lead it to was paused. Its orders timed out for 140 ms before it ran out of addresses, but it dialed other members only after a start had waited 100 ms, and then one at a time.

**Fix.** In a site of up to 64 hosts, a host with urgent demand whose order has timed out probes 8 members before any start waits (`probeBeforeExhaustion`). None of the 400 seeds fails now.

**Tests.** `TestBurstFindsADonorWhileEveryLinkedHostIsPaused`, in which a start waits 203 ms without the fix. The original test runs on 16 seeds.

**Cost.** Up to 8 dials per timed-out order, at most every 100 ms. With 113 hosts, `mass-failure` and `herd-1s-split` starved and refused the same numbers of starts on six seeds each. No message changed.

## `TestIdleRingShrinksAndComesToRest`: sites return too little, partly open

On 141 seeds the ring ended with 17.6 ranges (deviation 3.6, at most 29) and 32.4 CIDRs (deviation 5.4, at most 49). The limits of 24 and 40 lay inside that spread, and 13 seeds exceeded one. The remaining ranges are over half of their owner's free space, or border only on other sites and exceed what the site may export.

Applying the limits to the mean of 10 seeds made the test pass, but weaker. The limits for each seed are now an expected failure, which seed 2 triggers. The test also requires that no host could return another range.

**Since then.** With the changes of [few-free-addresses.md](../few-free-addresses.md), none of 200 seeds exceeded a limit, so the test asserts both for each of its 10 seeds. Which change did that was not traced, and the rules that leave such ranges are the same.

**Failed attempt.** With returns down to 80% of a site's target share instead of 90%, all of 300 seeds met both limits. But an idle fleet could then move space without end ([N426](n426-endless-returns.md)), so that was undone.

**Fix for sites of several hosts.** A change of timing made a seed exceed both limits again. Ranges of 64 or 128 addresses stayed, because the site's surplus was divided evenly, and each host's share was about 50. A host now returns a range of up to four shares, if the site's whole surplus covers it. It does so with the probability that keeps its mean export at one share, and otherwise draws again in the next round.

| Variant | Seeds | Ranges: median, most | CIDRs: median, most |
|---|---|---|---|
| Before | 36 | 14, 23 | 27, 40 |
| Returns down to 85%, and the balancer ends 3 s after its last order | 36 | 14, 18 | 25, 30 |
| The same with 80% | 36 | 11, 14 | 23, 29 |
| **Larger ranges at random** | 36 | 10, 12 | 25, 34 |

On 136 seeds the chosen variant ended with at most 14 ranges and 36 CIDRs. The lower percentages were rejected because 80 random loads did not reproduce N426 even with its cause restored, so no test could show that they are safe.

**Cost.** Such a range waits up to four rounds on average. Hosts that draw together can take their site below 90%, where it returns no more. After 80 random loads, every fleet came to rest as soon as before.

**Tests.** `TestHostReturnsARangeAboveItsShareOfTheSitesSurplus` fails without the fix. A range above the whole site's surplus, or above four shares, still stays: `TestIdleRingShrinksAfterSitesHaveSwappedLargeRanges` is the expected failure.

## `TestBurstIsRefilledBeforeAnyStartWaits`: orders were too large, fixed

**Cause.** An order added the starts of the last seconds, up to twice the site's mean. That count is highest when a burst ends, so the last order took hundreds of addresses that no start used.

**Fix.** Past starts now lift a host only to the mean. The current rate can still take it higher.

| Of 150 seeds | Before | After |
|---|---|---|
| A host ends with 350 free addresses or more | 7, up to 463 | 0, at most 271 |
| Over 10 grants | 16, up to 13 | 9, each with 11 |

The eleventh grant came from an order that was split among donors. A matchmaker now also stops once it has matched the urgent part and 32 addresses. None of the 150 seeds then has over 10 grants, and all limits apply to each seed again. These changes left the 9 seeds: stopping at a third of an order instead of half, slightly larger orders, and skipping a size class that covers under half of an order.

With 72 hosts and syncs of 200 ms, `deploys` refused 747, 120 and 741 starts without the new rule, and 675, 649 and 73 with it. `herd-1s` refused none either way.

**Cost.** On three seeds, `herd-1s` with 113 hosts needs 18% to 28% more grants, and `waves-75` with 56 hosts ends with 4% to 7% more ranges. Those and `mass-failure` starve and refuse as many starts as before.

## `TestSlowDisksCauseNoRefusal`: open

**Symptom.** With syncs of 800 ms, seed 102 fails 8 of 11,468 starts (3 before the fix above). The other 159 of 160 seeds fail none.

**Cause.** The site's free addresses were all in reserves, which only urgent demand may take. The host therefore got no grant until it had run out. A frame leaves only after its sender's pending sync, so an order and its grant can take a sync on the host, the matchmaker and the donor: 2.4 s were traced, against a deadline of 1.5 s.

**Why it stays.** The donor's sync is needed for uniqueness. Sending orders ahead of the other two would change the protocol, and was not tried. Higher watermarks and earlier urgency were tried before, and failed: see [paused-donors.md](../paused-donors.md). It is a case of K17.

**Test.** `TestRefillOutlastsTwoSlowSyncs` is the expected failure. It sets up two consecutive syncs, and fails on each of 150 seeds. Seed 102 itself is not pinned, because any change of a message's size can make it pass.

## `TestBurstDuringSplitWaitsForNoPeer`: the same cause, fixed

**Symptom.** Starts waited on 7 of 100 seeds.

**Cause.** These were the seven seeds on which a cut-off site had the least space: after the burst's demand, from -21 to 3.4 free addresses per host. The burst took all reserves, so the donors' own starts waited too. We infer that the large orders of the starts that drain the hosts had moved space between the sites before the split.

**Fix.** With the smaller orders, 99 of 100 seeds pass, and the test is as it was. On seed 53 the burst needs more addresses than its cut-off site has, so no policy during the split can serve it.
