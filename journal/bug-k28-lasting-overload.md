# K28: an overload outlasted its cause (partly open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** After a mass failure, a split and a power loss, 1,800 daemons kept one machine saturated for over a minute; see [overload.md](overload.md).

One run of `release-check` with 400 daemons on 7 cores, which is the same density, had almost no idle time for 30 s while the block was full, and for 20 s after the power loss of every host. The load then fell by itself. `block add`, `reserve` and one `leave` did not finish in time. No address was duplicated or lost.

**Cause.** A second run had only the full block. In 50 s its hosts sent 631 queries and 382 offer lists, each to the whole fleet. Reading, writing and handling frames took 57% of the samples. The rate of these floods is bounded, and does not grow with the overload. But since [N95](bug-n95-foreign-query.md) each site sends its own, so three sites can send three times as many as before. The cost after the power loss was not profiled again.

**Fix.** [K17](bug-k17-refusals-under-overload.md) removed one feedback: requests that had timed out wasted grants, which caused further orders. Its effect at this density was not measured.

In the simulator, a host with less processor time than the flood budget assumes queued searches for up to 16 s. With 0.2% of a core per host, 2 of 16 seeds still refused a start 5 s after the searches had ended. A host now relays no query and no offer list while its event loop is 500 ms late, and none of 128 seeds does. On real daemons the effect is within the noise: `waves-75` with 280 daemons on 5 busy cores refused 12,316 and 20,099 starts with that rule, and 18,438 and 16,346 without it.

Sending fewer queries was not tried. Spacing each site's queries by 750 ms would leave some requests only one, and older daemons rely on other sites' offer lists.

**Pulls that caused more pulls.** In `waves-75` with 1,800 daemons, which has no fault, each host pulled 355,000 records for 32,000 new ones, and the rings still differed minutes after the load. A parent that was only slow timed out. Each new parent cost two pulls, and each pull an audit. Between hosts that are seconds apart, an audit fetched most of the ring. That made further parents slow. An overloaded host now keeps its parent for 7 s, and such an audit checks a sample and is repeated later.

| 20 simulated hosts, 3,000 grants a second, one seed: thousands of records pulled | 0.4% of a core each | 0.6% | 0.8% |
|---|---|---|---|
| Before | 2,457 | 1,653 | 993 |
| Sampled audits | 2,010 | 1,488 | 807 |
| Also keep the parent after a late push, and start no second pull while frames arrive | 822 | 386 | 321 |
| Also keep it after a late acknowledgement | 749 | 260 | 111 |
| Also pull from the parent first, postpone the pulls of links that left the tree, and ignore nearer parents | 726 | 250 | 111 |

The last row gained little, and was dropped. So was the rule on second pulls, which gained a tenth and could delay a rebooted host's confirmation. The simulated time to convergence did not improve. [K17](bug-k17-refusals-under-overload.md) has the run on real daemons. A wrong guess was new work that grows with the ring: six idle daemons with 115,000 ranges used 6% more processor time than those of a80d4a5.

**Still open.** After a restart of many hosts, overloaded ones pull 3.9 records for each one that they lack, down from 4.6. And about one seed in 300 still refuses a start 5 s after the searches: the searching hosts' event loops are seconds late, or handshakes delay the grant. These attempts failed, against 4 of 600 seeds without them:

| Attempt | Failing seeds of 1,000 |
|---|---|
| A late matchmaker publishes its totals less often. | 4 |
| A late host dials members after 1 s instead of 250 ms. | 3 |
| The same, and a timeout whose order is then settled causes no dial. | 7 |
| The later dials, and a late host probes its neighbors every 750 ms. | 3 |

On one traced seed the fleet was idle again before that start. The start itself sent six orders in 250 ms and caused two dials, and at that share of a core a handshake takes 500 ms. Two more attempts followed, against 4 of 3,000 seeds without them. A late host that has just heard from a peer dialed no members: 83 failed. It also waited 250 ms for an order after two timeouts: 74 failed. So the dials serve far more starts than they delay.

**Variants with 1,800 daemons.** One idle machine with 32 cores ran `waves-75`, seed 8402, until just after the end of its load. The runs were interrupted, and their histories gave no count of refusals. Runs 1 and 6 are commit aba4f08.

| Variant | Run | Under 5% idle, of about 350 s | Millions of records pulled | Thousands of starts that waited |
|---|---|---|---|---|
| Unchanged | 1, 6 | 236, 213 | 416, 306 | 207, 191 |
| Without the kept parent and the sampled audits | 3 | 280 | 697 | 214 |
| An overloaded host postpones its lazy pulls, and waits 7 s for a stalled pull | 2, 5 | 192, 234 | 122, 189 | 190, 212 |
| No reports of change counts | 4 | 126 | 68 | 161 |

Run 3 alone was still saturated at its end, so those two fixes stay. Postponing halved the pulls, but did not measurably shorten the overload, and would suspend the repair of missed records for as long as it lasts. It is not in the product. The change counts cause much of the overload, but they expose restored snapshots, and so prevent duplicates.

**Test.** `TestOverloadEndsWithTheSearchesThatCauseIt` and `TestLateHostDropsOnlySearchesAndOnlyBriefly`. `TestOverloadWithoutAFaultCausesFewPulls`, `TestAuditOfAPeerThatIsSecondsAheadFetchesOnlyASample` and `TestAuditFindsManyHiddenRecordsAfterASample` cover the pulls. The expected failures are `TestOverloadedHostsPullLittleMoreThanWhatTheyLack` and `TestOverloadEndsWithTheSearchesOnEverySeed`.

**Cost.** A search misses a donor if every path to it leads through a late host. Under overload, a paused parent delays its subtree for up to 7 s. A record that a wrong vector entry hides can stay hidden from the audit for as long as the overload lasts; `recover` still compares hashes first.
