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
