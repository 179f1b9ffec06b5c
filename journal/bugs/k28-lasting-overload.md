# K28: an overload outlasted its cause

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** After a mass failure, a split and a power loss, 1,800 daemons kept one machine saturated for over a minute; see [overload.md](../overload.md).

One run of `release-check` with 400 daemons on 7 cores, which is the same density, had almost no idle time for 30 s while the block was full, and for 20 s after the power loss of every host. The load then fell by itself. `block add`, `reserve` and one `leave` did not finish in time. No address was duplicated or lost.

**Cause.** A second run had only the full block. In 50 s its hosts sent 631 queries and 382 offer lists, each to the whole fleet. Reading, writing and handling frames took 57% of the samples. The rate of these floods is bounded, and does not grow with the overload. But since [N95](n95-foreign-query.md) each site sends its own, so three sites can send three times as many as before. The cost after the power loss was not profiled again.

**Fix.** [K17](k17-refusals-under-overload.md) removed one feedback: requests that had timed out wasted grants, which caused further orders. Its effect at this density was not measured.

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

The last row gained little, and was dropped. So was the rule on second pulls, which gained a tenth and could delay a rebooted host's confirmation. The simulated time to convergence did not improve. [K17](k17-refusals-under-overload.md) has the run on real daemons. A wrong guess was new work that grows with the ring: six idle daemons with 115,000 ranges used 6% more processor time than those of a80d4a5.

**Refusals after the searches.** About one seed in 300 still refused a start 5 s after the searches: the searching hosts' event loops are seconds late, or handshakes delay the grant. These attempts failed, against 4 of 600 seeds without them:

| Attempt | Failing seeds of 1,000 |
|---|---|
| A late matchmaker publishes its totals less often. | 4 |
| A late host dials members after 1 s instead of 250 ms. | 3 |
| The same, and a timeout whose order is then settled causes no dial. | 7 |
| The later dials, and a late host probes its neighbors every 750 ms. | 3 |

On one traced seed the fleet was idle again before that start. The start itself sent six orders in 250 ms and caused two dials, and at that share of a core a handshake takes 500 ms. Two more attempts followed, against 4 of 3,000 seeds without them. A late host that has just heard from a peer dialed no members: 83 failed. It also waited 250 ms for an order after two timeouts: 74 failed. So the dials serve far more starts than they delay.

**The start delayed its own grant.** In both failing seeds that were traced next, the matchmaker had accepted the first order, and the donor wrote the grant within 300 ms. But the order had timed out after 15 ms, which is the cost of one frame at that share of a core. The host ordered again, marked its matchmakers as silent, and after 250 ms flooded a query and dialed members. Its two handshakes took 1 s, and the grant waited behind them.

The round trip of the matchmaker's first result measures how busy both hosts are. An accepted order now has a timeout of at least 8 such round trips, and no search starts within 16 unless a result settles the order. Both end at 350 ms. On idle hosts they are under the old 15 ms, so a cut or a paused donor is handled as before. No message has changed.

All figures are simulated. The latency is that of the last start; its deadline is 1,450 ms.

| Variant | Seeds | Refused | Latency in ms: 90th, 99th percentile, maximum |
|---|---|---|---|
| Unchanged | 1,500 | 2 | 547, 1,509, 1,699 (first 200 seeds) |
| No search or probe beside a linked matchmaker, until it answers "exhausted" | 400 | 0 | 306, 661, 1,093 |
| Only the search waits, 16 round trips without a limit | 200 | 0 | 308, 867, 899 |
| Only the search waits, 16 round trips | 400 | 0 | 308, 1,107, 1,171 |
| Only the timeout grows, 16 round trips | 400 | 0 | 194, 336, 1,074 |
| Both, and the search also waits after a settled order, up to 1.5 s | 900 | 4 | 205, 464, 16,929 (700 seeds) |
| Both, 16 round trips (2f371215) | 3,400 | 0 | 203, 335, 838 (3,000 seeds) |
| Timeout 4, search 16 | 400 | 0 | 210, 580, 1,158 |
| Both, 8 round trips (bf6b3aba), cluster version 4 | 3,000 | 1 | 203, 336, 1,879 (1,800 seeds) |
| The same, cluster version 5 | 3,000 | 1 | 203, 336, 1,568 |
| The same, and searches use only the links of the push tree | 3,000 | 4 | 204, 347, 2,646 |
| **Timeout 8, search 16 (chosen)**, cluster version 4 | 4,200 | 1 | 202, 336, 1,722 (3,000 seeds) |
| The same, cluster version 5 | 3,000 | 0 | 199, 339, 1,280 |

- The second row is the rule that only an explicit answer may cause a search. It failed 8 tests of cuts and paused hosts: a link stays open for seconds after a cut, so there a timeout is the only signal.
- Waiting after settled orders halved the queries under load, but one traced host was still 5 s behind on them. That may also explain the 83 failures above: handshakes slow the searching hosts down.
- 16 round trips looked best until `herd-donors-paused` ran on 2% of a core. Ten seeds starved 622 starts unchanged, 2,613 with 16, 583 with a timeout of 8 and a search after 16, and 766 with 8 for both. Starts starved on 3, 10, 4 and 8 of the seeds. None was refused.

| `simulate-space`, seeds 1 to 3: unchanged → chosen | Core share | Starved starts | Frames per host and second |
|---|---|---|---|
| `herd-1s` | 1 | 0 → 0 | 14.1, 15.2, 13.9 → 15.9, 15.7, 15.7 |
| `scarcity` | 1 | 0 → 0 | 28.8, 29.8, 27.6 → 28.9, 29.7, 28.4 |
| `herd-donors-paused` | 1 | 0 → 0 | 17.1, 17.6, 16.4 → 18.7, 18.0, 16.5 |
| `zones --hosts 250`, seed 1 | 1 | 0 → 0 | 29.5 → 29.6 |
| `herd-1s` | 0.02 | 0, 0, 0 → 0, 0, 0 | 14.8, 17.6, 15.7 → 17.3, 14.2, 15.7 |
| `scarcity` | 0.02 | 17, 1, 1 → 8, 5, 7 | 30.3, 31.4, 28.0 → 30.0, 31.1, 29.8 |

No start was refused in these runs. Over nine seeds, `herd-1s` sent 15.0 frames instead of 14.3 with 8 round trips for both; the cause was not found. On 1% of a core, 3 of 9 unchanged runs and 4 of 9 with 16 round trips ended because a request had no answer within 2 s.

**The searches are gone.** That left one of 7,200 seeds (3652), and 18 of 100 seeds on which all hosts had had recent starts. Both had one cause: a waiting host searched because time had passed. Matchmakers now know all space, and a full block without a fault has a flood at most every 10 s per site; see [matchmakers-know-all-space.md](../matchmakers-know-all-space.md). `TestStartAmongBusyHostsThatAllOrderIsServed` passes on 800 seeds (`-busy-seed-count`), and the test of the searches on seeds up to 900 and on 3652.

**The last expected failure.** After a restart of many hosts, overloaded ones pulled 3.9 records for each one that they lacked, down from 4.6. With [coverage that outlasts pulls](../pull-coverage.md) they pull 1.96, just under the test's limit of 2. Refusals under overload remain as K17.

**Variants with 1,800 daemons.** One idle machine with 32 cores ran `waves-75`, seed 8402, until just after the end of its load. The runs were interrupted, and their histories gave no count of refusals. Runs 1 and 6 are commit aba4f08.

| Variant | Run | Under 5% idle, of about 350 s | Millions of records pulled | Thousands of starts that waited |
|---|---|---|---|---|
| Unchanged | 1, 6 | 236, 213 | 416, 306 | 207, 191 |
| Without the kept parent and the sampled audits | 3 | 280 | 697 | 214 |
| An overloaded host postpones its lazy pulls, and waits 7 s for a stalled pull | 2, 5 | 192, 234 | 122, 189 | 190, 212 |
| No reports of change counts | 4 | 126 | 68 | 161 |

Run 3 alone was still saturated at its end, so those two fixes stay. Postponing halved the pulls, but did not measurably shorten the overload, and would suspend the repair of missed records for as long as it lasts. It is not in the product. The change counts cause much of the overload, but they expose restored snapshots, and so prevent duplicates.

**Test.** `TestOverloadEndsWithTheSearchesThatCauseIt`, `TestOverloadEndsWithTheSearchesOnEverySeed` (`-overload-seed-end` adds seeds) and `TestLateHostDropsOnlySearchesAndOnlyBriefly`. `TestOrderThatASlowMatchmakerHasAcceptedIsNotRepeated` and `TestOrderThatASlowMatchmakerHasAcceptedCausesNoSearch` cover the accepted orders. `TestOverloadWithoutAFaultCausesFewPulls`, `TestAuditOfAPeerThatIsSecondsAheadFetchesOnlyASample` and `TestAuditFindsManyHiddenRecordsAfterASample` cover the pulls. The expected failure is `TestOverloadedHostsPullLittleMoreThanWhatTheyLack`.

**Cost.** A search misses a donor if every path to it leads through a late host. A busy host retries later after a paused donor, and searches later or not at all while its matchmakers keep accepting orders slowly. Under overload, a paused parent delays its subtree for up to 7 s. A record that a wrong vector entry hides can stay hidden from the audit for as long as the overload lasts; `recover` still compares hashes first.
