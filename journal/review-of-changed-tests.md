# Review of the changed tests

A test that fails must not be loosened, so a reviewer who wrote none of the changes since commit `4c224661` checked them. The reviewer is a model. It compared the test functions and their helpers one by one, and the mutations, the models and `.ci/run`, up to commit `49a2348e`.

At the start of the review, 2,165 tests had become 2,267, and 99 names were gone. 347 mutations had become 380, and 3 names were gone. The reviewer ran 81 of the mutations whose patch or test had changed, and one survived.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| `TestPendingExportDoesNotExplainAnAdjacentExport` | At version 4 its two records never join, so **its mutation survived**. | It migrates both exports from version 2, and detects the mutation. |
| `TestRebootedHostServesAfterVerificationOrItsTimeout`, `TestHostServesSoonAfterARebootThatItsPeersHaveNotNoticed`, `TestPowerLossDuringATransferNeverLooksLikeARestore` | The simulator's default uptime changed from 0 to 10 s. With 0, all three fail: the first start takes 1.0 s, against limits of 0.1, 0.21 and 0.5 s. | Each runs with both uptimes. The old limits hold for a slow boot, and a fast one may add only [the intended 1 s](boot-round.md#the-wait). |
| `TestChainedPortMappingEndsWhenItsContainerGetsAnotherAddress` | An immediate check became a wait of a minute. | The limit is 5 s. Three removals took 0.77 to 0.97 s. |
| `TestImageFromBeforeClusterVersion4IsStale`, `supersedeGrant` | Each waited about 10 s longer. | Both pass with the old timing, which is back. |
| `TestReplacedStateFileIsNeverAcceptedAgain` | It ran only without the location record. | It runs with and without. |
| The deleted tests of a failing `iptables-save`, and of a running container after a restart | No test had these cases. | `TestFailedListingProgramHoldsOnlyTheAddressOfAGoneContainerAcrossARestart` |
| N411's test | It no longer reached a finished recovery. | It also asserts the workaround. `reserve --shared` takes effect although it reports an unconfirmed change. |

## The product promises less

Each of these is a deliberate change, and its test asserts the new behaviour. The old assertion cannot return without undoing the change.

- A host that boots in under 10 s serves its first start after 1 s.
- The stale rule of a chained `portmap` takes a restarted container's traffic for about 1 s.
- N411: a scenario that passed at `4c224661` is an expected failure. It needs a gateway that was released below version 4.
- A backup of the current boot brings back a released allocation, until that is released again. This is the cost of N217's fix.
- A repeated ADD takes its address from a namespace without processes (N433). `TestRepeatedAddInAnotherNamespace` and `TestVethRepeatedAddKeepsTheAttachment` keep every assertion for a namespace with one.
- A second state under a running daemon suspends changes, where one state used to displace the other. The tests of displacement went with it.
- An address that becomes shared after an import needs `reserve --shared`. The scenarios and the campaign now reserve it explicitly.

## Accepted

- **Deleted tests and mutations for versions 1 to 3,** older daemons and older charts: that code is gone. The three deleted mutations belong here or to the automatic reservation.
- **The other deleted `portmap` tests** covered its records and its process, which are gone. `stale_mappings_test.go` and `port_traffic_test.go` assert the outcomes, for four backends.
- **`model/retention`** is stricter: it also forbids local reuse, and the removal of the next holder's rule.
- **`model/plan`** is stricter after the import, where it excuses no allocation. It keeps the guard of `pass_needs_reservation`, but no check shows that the guard is needed.
- **`TestIdleRingShrinksAndComesToRest`** keeps its seeds and its limits of the means. Only the search for K29 runs further.
- **The format-1 fixture** still compares the stored ring's digest, and expects only the changes of the migration.
- **The other two tests without a location record:** one first asserts the refusal with the record, and the other represents a release that writes none.
- **`TestStalledCreationGetsNoUnreservedAuxiliaryAddress`** keeps its assertions. Its fake engine now lists the container that makes the request.
- **`not_ready` for `no_space`** is as exact, also in `refusaltime_test.go`, and is in the changelog. **`latemetric_test.go`** asserts all 50 attempts, for clients that send their time. **`workload_test.go`** keeps 3 and 7 hosts for every earlier preset.
- **`Host.MayRepeatVersions`** exempts two tests, where every excluded old disk was exempt.
- **`omitted-export-stays-stored`** names a unit test now. It is detected, but no longer by a simulation.
- **The ideal fleet** gives its joiners the plan, as a real link does. Its limits are unchanged.
- **`TestReportThatIsVoidMarksNoMachineIDAsShared`** inverts a test of what only version 2 daemons needed.
- **The two tests of a slow matchmaker** are new, and their delays followed a constant from 16 round trips to 8.

## Weak evidence that remains

- The seeds in `guardstalls_test.go` now draw other schedules, so their passing says nothing about N411 or N427.
- `TestOverloadEndsWithTheSearchesOnEverySeed` runs 256 seeds, and K28 showed in about one of 300. It would miss the bug's return about four times in ten.
- The expected failures of N406 and N256's restart went with version 3, but both cases remain for a release that was logged below version 4. `TestReleaseInALogBelowVersion4IsPresumedToHavePassed` asserts N256's as intended, and N406's has no test.
- The case that remains of N149 has no test.

## Second review, up to commit `f968d36f`

Another model, which wrote none of the changes either, checked the later ones.

| Test | Verdict |
|---|---|
| `TestOrderThatASlowMatchmakerHasAcceptedCausesNoSearch` | **Weaker, and restored.** It kept the delays for 8 round trips after the constant had returned to 16, so it passed with either. With its original delays, 25 and 280 ms, it passes with 16 and fails with 8. |
| `TestOrderThatASlowMatchmakerHasAcceptedIsNotRepeated` | Intended. Its grant takes 60 ms instead of 100, because a retry now waits 8 round trips. Both tests fail without the wait. |
| `TestOverloadEndsWithTheSearchesOnEverySeed` | An expected failure became an assertion, on 256 seeds instead of up to 3,968. It remains weak evidence by itself; the two tests above guard the mechanism. |
| `TestReportThatIsVoidMarksNoMachineIDAsShared` | Intended, and safe beside `4c224661`. By its source, that commit reads the hook record at every cluster version, and asks about no void member. Its old entries in `SharedMachineIDs` are still obeyed. No mixed fleet was run with a void report. |
| `TestUpgradedClusterGrowsDuringASplitAndBecomesDualStack` | Intended (N441). It keeps every later assertion, and adds a successful repetition after the heal. It asserts the message, but not the exit code. On three real daemons that was 2 during the split and 0 after it, also with two peers of `4c224661`. |
| `smallsite_test.go`, the model `plan-site-loss`, `TestRefusalNamesTheContainerThatMayBeStarting` | New, and they pass. Without N441's condition, the test of the lost site fails, and the model reaches its violation. |

## Third review, from commit `9bfa6016` to `d25c0967`

Two reviewers who wrote none of the changes read the modified, renamed and deleted tests, the test infrastructure and the models. Both are models. The rows marked † are from the first one's partial review. The second ran no test, mutation or model, and restored nothing, so every "weakened" below is open. "By design" means that the test follows the slower waves.

The simulator's checks of uniqueness and durability are unchanged, and so are the testbed checker's verdicts for a run without pools. The first four rows concern safety checks.

| Test | Change | Verdict, and what would restore it |
|---|---|---|
| The simulator's `checkReplica` | It checked every vector against all written records. It now checks only the newest checkpoint, and passes if it has not seen that wave's ring, as for a partial wave. | Restored. It checks each checkpoint when a process stores or restores it, and the older ones in turn. It rebuilds the ring of a partial wave, and fails on an unknown ID. |
| The simulator's causal delivery | For ten kinds it requires only the epochs that the product's `SelectEpochs` returns, instead of all (`5baad71c`). An error in that function changes the check too, and no test or mutation names it. | Restored. The simulator has its own lists of kinds, and requires the epochs of the sender's site and of a voter's header. An answer that reached a relay with the ring must leave with it. Four mutations remove those rules. The check showed that a host of another site relays a poll without naming its epoch; the receiver drops that copy. |
| `model/vector`, replaced by `model/waves` | Eight rules instead of six, but no crash and no restored disk. | Restored as the configuration `waves-restart`, with three more rules. |
| `TestKindsAreDistinct` | Deleted. `SetHandler` still replaces a handler silently. The values in `kinds.go` are distinct today. | Restored in `637180b8`. |
| The mutations of vectors and audits | Five were deleted with their code, and three were ported. Six new ones remove rules of waves. All nine, and two of sequences, name a test instead of the simulation. | Equivalent for the rules. The simulation now detects `simulated-wave-without-its-base` and `restored-checkpoint-covers-everything`. |
| The tests of audits and of reused sequences | Deleted with the mechanism. No test hides a record behind a wrong checkpoint, and recovery messages no longer force a comparison of hashes. | Equivalent only while checkpoints are right, which makes the first row matter. |
| The other tests of vectors | A pending export, writes after a restore, dropped records, the last page, an answer without progress and a replaced member table each have a successor. | Equivalent. |
| The campaign's final allocation | It omits a pool's pending and draining ranges, so a change of a pool that never ends passes. | **Closed.** After the heal the campaign repeats `pool add` or `pool remove` once for each such range, requires its success, and allocates every address. Of 1,500 schedules, 43 finished an addition and 12 a removal, and none of those commands failed. |
| `TestSharesOfATinyPoolSettle` | It counted all exports, of which up to two thirds were returns of the default pool's fragments. It now counts each move of a pool's address between sites, under the same limit of 16. | Replaced, and not yet checked independently. Every export of the pool moves at least one address. |
| `TestFirstStartsInManyPoolsOnSaturatedHostsAreServed` | It has 0.5% of a core, and passes. | The original 0.2% stays as the expected failure `TestFirstStartsInManyPoolsOnStarvedHostsAreServed`. |
| The campaign with depots † | It lifts the depots' restrictions when the hubs change. | Still weaker. With the restrictions kept, 20 of 463 schedules failed, all in that state. That is now [N451](bugs/n451-shrunk-hub.md), with an expected failure. The restrictions hold during all faults and for 30 s afterwards. |
| K24, now `TestSpaceReturnsAlthoughAHostDiesInEveryRound` † | It checks that space returns, but no longer retirement. | Weakened, and restored: retirement is an expected failure again. |
| `TestInitWithAClusterIDFoundsNothing` † | It waits for the takeover (`9b03de08`). The race may be a product bug. | Weakened, and restored. With a new machine ID the original order passes. With the same one, 1 of its seeds fails by design: the seed joins before the report, and the hook is not asked about a shared ID. That case asserts the shared ID, and that `reclaim --destroyed` returns the space. |
| `TestDepotsRecoverAfterAllLinksWereCut` † | Quiescence in 2 minutes instead of 1 (`86df1405`). | Restored: after 1 minute, each frame must follow a rewrite. |
| `TestReturnsNeedNoDial` † | It excludes the coordinator's dials (`9fa43910`). | **Restored.** The coordinator's dials have their own limit of one per host. It makes 25, for two rounds. |
| `TestExportsAvoidSlowRelays` | The relays' slow disks became late messages (`ec33562a`). | **Restored.** It runs with both faults, under the same limits. With slow disks the donor keeps its first relay, so only one becomes slow. |
| `TestIdleRingShrinksAndComesToRest` | Its 10 seeds each have the limit, but the search of 200 for K29 is gone, while the manual still lists K29. | **Restored.** The 10 seeds keep their limits, and settle for 10 s before their claims. K29 is again an expected failure, in `TestIdleRingShrinksAfterSitesHaveSwappedLargeRanges`: the search of 200 seeds took minutes, and found no case on some commits. |
| `TestFloodedQueryFindsSpaceThatNoMatchmakerKnows` | It drops only the holder's reports, instead of all. | **Restored.** It runs both cases. The original one failed, and needed [two fixes](bugs/n448-stale-source.md#with-all-reports-lost). |
| `TestClaimIsRelayedOnceAndNeverToASlowOwner` | It drops all notices, so that no round uses relays (`683167ad`). | **Restored.** It drops nothing, and counts the relays of a requester that coordinates no round. |
| `TestPushesStayWithinBudgets` | Under 7 frames instead of 50, but the burst's first 2 s are not measured. | Restored: under 50 in those 2 s. |
| `TestCausalDeliveryUnderRandomFaults` | It also checks checkpoints, but need not reach `links_grafted`, which has its own test. | Restored. |
| `TestLoadedFleetConvergesSoonAfterAnyHeal` † | 1 s became 3.5 s. | Still weaker: 1.3 to 3.5 s were measured. See [pull-coverage.md](pull-coverage.md#limits-of-earlier-tests-that-did-not-return). |
| `TestTwoHostsConvergeWithinOneWaveOfHealing` † | 1 s became 1.1 s. | Still weaker: up to 1.011 s, which is one wave and one hop. |
| `TestPausedHostsDelayRecordsOnlyUntilTheirLinksFail` † | 3 s became 9 s, and links may fail. | Still weaker. It needs the parent's timeout, which adds pulls under overload. |
| `TestPullFetchesLittleMoreThanWhatWasMissed` | The ratio for a paused tenth is 1.8 instead of 1.5. | Restored: 1.5, now also after a split, where it was 4.2. Measured: 1.07 and 1.04. |
| `TestFrequentCausalMessagesOnDirectLinkPullOnlyTheRecordsInFlight` | One pull became any number, with under 1,000 records and no hashes. | Still weaker: 20 pulls, of 30 records in all. A replay would send 1,000. |
| `TestTreeRepairsItselfAfterLosingRoots` | The tolerance of the copies is 0.02 instead of 0.01. | Restored: 0.01, beyond one copy on each link to the root. |
| `TestRestartedHostPullsLittleFromABusyRing` | 1 s became 2 s, and the ring first converges. | Still weaker. Without the wait, 5 of 10 seeds take 1.005 s, and two pull 417 and 540 records instead of under 400. |
| `TestRestartedHostPullsOnlyWhatItMissed`, `TestReconnectCostFollowsDifference` | Longer waits before the fault. The former allows 10 repeated records instead of 138. | By design. |
| `TestLateHostDropsOnlySearchesAndOnlyBriefly`, malformed offers | Deleted with their code (`2ea983ac`, `3533aab9`). | Equivalent. |
| `30215391`, `5aa508e1`, `de43d111` † | A depot's simulated queue, a wait for the witnesses, a ported mutation. | Equivalent. |
| Membership's tests, `model/protocol`, the compaction thresholds | They follow batched answers, moved packages, seals and random thresholds. | Equivalent. |
| The simulated network, `AllowsLateReplies` | It repeats SYNs and skips abandoned handshakes, as the transport does. Only a new test and a measurement allow late replies. | Equivalent. |
| `TestStartAmongBusyHostsThatAllOrderIsServed`, N381's test, `TestEachRecordReachesEachHostAboutOnce` | Two expected failures became assertions, and a tolerance fell from 0.1 to 0.03. | Stricter. |

**Not read:** most new test files, and so most changes to a test that was added after `9bfa6016`; the body of `model/waves` and the other new models; the benchmarks of the overlay and of membership; `persistence_test.go` of `node`; the fixtures, `.ci/run` and most of the product code.

## A replaced limit on convergence

`TestBurstDuringSplitWaitsForNoPeer` required equal digests within 3 s of the end of its load. One seed then took 3.85 s. Every record that existed at the end had reached every host after 0.85 s, but a round of defragmentation started 0.2 s after the end, and its returns and merges took three more waves. The design lets such a round start up to 3 s after the load, so the limit held only by chance. Of 48 seeds, 2 had unequal digests at the end on 7b2db38a (for at most 0.3 s), and 5 do now.

The test now requires the existing records everywhere within 2 s, which is stricter, and equal digests within 5 s, **which is weaker**. A first version allowed 10 s; an independent reviewer, a model, rejected that.

## Fourth review

A model that had written none of these tests reviewed them, and the verdicts are model-labelled. It wrote the restorations, the fix of N693 and the new expected failures, which no second reviewer has checked.

**Method.** Scripts listed every hunk that changes existing code of a test, a checker, the simulator, a model or a tool, from `d25c0967` to `9bce0b70` and from `6a547762` to `9a25f5f0`. The reviewer read all of those, and the later ones up to `6674374b`. For tests that were added after `6a547762`, it read each commit's removed assertions and numbers. It ran the original form of each suspect. It did not read most new tests, new declarations in existing files, or the new models, and ran no model.

| Range | Test names, before and after; gone | Mutations; gone | Checks of the models; gone |
|---|---|---|---|
| `d25c0967` to `9bce0b70` | 2,403 and 2,483; 1 | 397 and 407; 0 | 258 and 269; 0 |
| `6a547762` to `9a25f5f0` | 2,540 and 2,999; 15 | 410 and 495; 0 | 278 and 336; 0 |

Every restored bound is in simulated time. Two weakened tests had hidden a bug: [N693](bugs/n693-dropped-order-limits-the-next.md), which is fixed, and [N694](bugs/n694-paused-host-holds-back-records.md), which is open.

### Tests that had become weaker before `6a547762`

| Commit | Test or checker | Verdict |
|---|---|---|
| `2b5e413b` | `TestBurstInAHubLeavesTheDepotsTheirSpace`: 10 free addresses had become 4.2. | **Restored.** The least is 14. |
| `968f2e99` | The tree's entries into hubs were no longer counted. | **Bounded again,** but not by 1: the root's hub has one, and the other at most 4, the number of their links. It has 3. That is the documented design, and costs copies between hubs. The promise of one link concerns small sites, and is asserted. |
| `bd7633af` | `--time-every`, and reclaims timed without the ring | Accepted. The default times every record, the report prints the stride, and the final rings are compared whole. A run with a stride proves the 30 s only for its sample. |
| `82fe3c92` | Reported times omit records without a logged author. | Accepted: the verdict uses all. |
| `e405a0de` | A joiner reports `serving` later. | Accepted. That is a documented change of the product, bounded by 0.5 s, and the report times the first address from the join. |
| `3a83116a` | `AllowsSlowRefusals` in the recorded tests | Accepted. On Kubernetes the recorded time includes `kubectl` and the kubelet, and no earlier check was lost. Every schedule of the campaign checks the 2 s, also in pools. |
| `9128272a` and others | `AllowsLateReplies` | **Removed** from the pools' burst at 0.5% of a core, and from N457's control. After a restart the last start takes 4.5 s, which is now an expected failure of N658. At 0.2% it stays: 7 of 8 seeds reply late, for the same reason. |
| `a849f8a5` | N175's expected failure was deleted. | **Restored,** with a real chained `portmap`. |
| `8f89149b` | A heal under load: 1 s had become 3.5 s. | **Restored** for 11 of 12 cases. A whole site that resumes after 9 s takes 1.4 s, and has a limit of 1.5 s. The promises are 3.5 s and 30 s. |
| | Two hosts: 1 s had become 1.1 s. | **Restored.** |
| | Paused hosts: 3 s had become 9 s. | **A bug, N694.** The original is its expected failure. |
| | One pull had become any number. | At most one for each message, and under 100 records instead of 1,000. It makes 20, of 35 records. The promise is that a host fetches only what it lacks. |
| | A restart: 1 s had become 2 s, after a wait. | **1 s is restored, with and without the wait.** The 400 records hold only with it. Without it the host lacks about 600 more, and pulls 1.1 to 1.6 for each new one, under a limit of 2. |
| `780306c1`, `e03bfac5` | `TestBurstDuringSplitWaitsForNoPeer`: 3 s had become 5 s. | **Restored.** The slowest of 48 seeds takes 0.13 s. |
| `1a0881bd` | The campaign connected the depots when a hub shrank. | Restored by N451's fix. It now does so only if the hub is gone or a depot has outgrown the documented third, and decides that without the product's layout. |
| `585562a9` | The default uptime is 10 s. | Accepted. The three tests run with both uptimes, and the campaign draws both. The other scripted tests still use only a slow boot. |
| `d4e73a48` | N411 became an expected failure. | Still an open regression, with its test and README line. |
| `1b0e4c7a` | The campaign reserves shared gateways itself. | Accepted: the manual asks that of an operator, and N488's fix protects an address that moves. |
| `694ab2f7` | N472's two tests became expected failures. | One passes again. The other is still expected to fail, and its replacement had hidden N693. |
| `5c148477` | N459's pinned seeds | Fixed, with a trigger that needs no seed. The original workload passed once on seeds 200 to 223. |
| `2f371215` | K28: 256 seeds | Unchanged, because 1,024 take 5 minutes of a core. They passed once. Two directed tests guard the mechanism. |
| `5404ae2d` | The preset `pools` fills in 100 s. | Accepted: `pools-burst` keeps the original. Neither was run. |
| `7d1904cb` | N445 at 0.2% of a core | **Restored:** it passes, now on all 8 seeds instead of 3. |
| | `TestSharesOfATinyPoolSettle` | As strict. Each export of the pool moves an address, so it counts at least as many, and it still forbids any export for 5 minutes. |
| `7b2db38a` | Two mutations in unit tests | Both are back in the simulation. |
| Several | Three mutations that only named tests detect | Accepted. Each was run, and is detected. |
| `86df1405` and five more | Restored earlier | Confirmed in the diffs. |
| `e1530bb1`, `f3f385fb` | The port of `agent_test.go` | As strict. The lock's test moved to `supervisor`. |

### From `d25c0967` to `9bce0b70`

Nothing else became weaker. The one lost name is the test of a relay's loop, which `relayloop_test.go` replaces. The checker's new cache of donors has the same results, the oracle of checkpoints is stricter, and the campaign now finishes every change of a pool.

### Since `6a547762`

| Test or checker | Change | Verdict |
|---|---|---|
| `refill/resume_test.go` | N472's test dropped the first order itself, instead of resuming a matchmaker. | **Weaker, and restored.** The original refused 272 starts: N693. |
| `TestMassFailureCausesFewRepeatedRecords` | It spared the root. | **Restored.** The test of overloaded pulls has a case with the root and one without. |
| `TestRebalancingContinuesWhileASixthOfTheSiteIsSilent` | A burst became steady starts. | **Restored.** It runs both. |
| `TestHostOutsideAPoolHasNoMarketOfIt` | Its minute began at the last transfer. | **Restored.** |
| `TestBurstDrainsAnotherSpokeWhoseExportOnceTimedOut` | 32 seeds at 50 ms, instead of 100 at 40 ms | **Restored.** It runs both. |
| `TestReclaimGuardsAHostWithManyUnprotectedAddresses` | It drops notices. | **The original workload has a test again.** The reclaim is accepted, and no other host gets the listed address. |
| N465, N467, N633 | Searches for a failing seed became short lists. | Accepted. They never were passing workloads. Once, 300 seeds of N465, 40 of N467 and 1,000 of N633 passed. |
| `TestLoadedFleetSendsLittleMoreThanItsWaves` | 2.7 frames a second became 4.7. | **Weaker, by design:** waves are 3.7 times as frequent. No promise limits it, and a saturated fleet still has one a second. |
| `TestCostOfChangeCountsDoesNotGrowWithTheFleet` | It allows floods. | Weaker by design, as the cost of N41's fix. Their bound does not grow with the fleet. |
| `spread_test.go` | A paused parent: 1 s became 1.5 s. | Accepted. It followed the waves' interval, before any release. |
| `countDuringSlowGrant` | The donor releases 5 addresses instead of all. | As strict. The original now fails its own precondition, that the host has no free address. |
| `TestReleasedPinnedAddressIsFoundWithoutAFlood` | It ignores the set-up's floods. | As strict for the starts that it tests. |
| `testbed/network/proxy.go` | A delay inside a site, and datagrams | As strict. The rules for streams are unchanged. Datagrams cross the same partitions and thin links, an unknown sender is dropped, and the buffer exceeds the largest datagram. |
| The checker's `donors.go` and `refusals.go` | Rewritten | Stricter. Each donor that the old rule proved is in `provenCount`, which no later step reduces. A refusal in a pause is no longer skipped. A start that is served after 2 s is counted, but fails no verdict, as before. |
| `mayHaveLostLines` | A host that has restarted is excused for a record that its log lacks. | Accepted. A late record is still logged and timed, and one that never arrives fails the comparison of the final rings. |
| `hasLostSiteQuorum` | It weighs a site's domains. | Accepted. It does not ask the verifier, but shares `IsNominalMajority` with it. |
| `AcceptsConfirmedWitness` | In schedules with drains, the operator asks the verifier under test whether to run `confirm-state`. | **Circular, and kept.** It decides 2 of 1,500 schedules, and excuses no violation of safety. The campaign misses a verifier that accepts no other site. Two named tests detect that change, and one detects a stricter `IsNominalMajority`. |
| The campaign's other changes | Rest within 5 minutes instead of 30; N218 counted; slow hosts | Stricter. A schedule with slow hosts gets no final identity fault, and one with drains first raises the version (N531). |
| `isSameWrite` | It ignores the pin after a rollback of the author's disk. | Accepted. No rule of safety reads the pin. |
| N492's expected failure | | It was a real test of the window. It has since become an assertion. |
| N664's tests | At most 78 refusals in 160 seeds, and two expected failures | Sound, but the first only guards a rate. One expected failure needs no search. |
| `original_test.go`, `location_test.go` | Two releases | Stricter. Every assertion is kept for both. |
| `simulator/savedstate.go` | Moves, copies and missing disks | Stricter. A daemon that would take a new identity stays stopped, and the test of a replaced disk excludes that outcome. |
| `claims/static_test.go` | Pins last 24 hours. | As strict. N247's original case is its expected failure, and the former rule still runs at version 5. |
| `replaceddisk_test.go` | N316 requires a confirmation instead of a refusal to open. | As strict: the host returns no address until then. It asserts the marker, and the daemon's tests its effect. |
| `adoption_test.go` | Shared helpers | Stricter. |
| `pools/policy_test.go` | One test went with its code. | `TestChartAddsItsSettingsOnlyToRingletsPlugins` and the tests of the pool service replace it. |
| N567's expected failure | One failing seed is enough, instead of each. | Accepted: it still fails once the bug is gone. |
| `TestHostWithAnUnansweredClaimRollsBackAtVersion4` | It rolls back to `6a547762` instead of `4c224661`, and the test of that release's log entries is gone. | **Weaker, by design:** N413's fix ends that rollback, as the changelog says. |
| The other lost names | | Renamed, or replaced with the test of a fix. The replays of the seeds of N473, N474, N684 and N687 are gone, and each bug has a directed test. |
| The product promises less | | A host beside only a minority needs `confirm-state` after a long downtime (K3). Four roles and bindings outlast an uninstallation. A daemon without a durable location record does not serve (N10). |

### Open bugs without an expected failure

A script checked that each ID in the lists of open bugs of `6a547762`, and each later one, is in the README or has a record that names an existing test. The exceptions were N620, whose record names a file of tests, N657, which is a cost, and N102, which has one now. The reviewer then read the records' paragraphs on what remains.

**These 13 now have an expected failure and a README line:** K8, N44, N149, N157, N175, N406, N439, N444, N510, N547, N550, N554 and N617. No fix was tried. Those on real processes passed 20 runs on 2 cores, except N554's, which passed 10 on 3.

| Still without one | Why |
|---|---|
| N555's window of 15 µs | No test can stop the kernel between the two requests. |
| N366's EOF | It occurred once, and has no known trigger. |
| N530's refused static requests after a restart among 1,000 sites | It needs that many real sites on saturated cores. |
| A disk that loses synced writes | It has the inputs of N41's test, and shares its README line. |
| The remainders of N217, N462, N480 and N610 | They are forms of K7, K4, K2 and K3, which have tests. |
| A DEL just before a power loss, while the daemon starts | Collection should free the address after an hour. That was not run. |
| Untraced refusals and late starts of earlier large runs | They have no trigger. The traced causes are N178, N564, N658 and N675. |
| A key holder can forge; the tunnel does not encrypt; a key file may have any mode; an older Docker names no container | No promise covers the first three, and the README states the last. |
