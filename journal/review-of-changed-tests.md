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
