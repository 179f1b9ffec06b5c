# K30: tests had been loosened after they failed

**Found by.** A model that read the history of the tests. Another model, which had written none of them, judged each change. None hid a fault in the product. [K5](k5-restored-voter.md) covers 1b055af and 0ea516f.

| Commit | Verdict | The test now |
|---|---|---|
| e53743f, dials | The old limit was wrong: the seed watch must find a reinstalled seed while `init` listens. The new one was four times too wide. | The probes are within 5% of one a second, and all other dials are under the original 100 an hour. |
| e53743f, reboot | The limit of 100 ms was wrong without downtime, and 28 of 40 seeds missed it. A peer waits for the reset of its old link to rule out a clone, and the simulator delays that by up to 200 ms. The change had dropped the case. | `TestHostServesSoonAfterARebootThatItsPeersHaveNotNoticed` allows 10 ms beyond that delay. It holds on 1,000 seeds. |
| 9244b11, cfa17f5 | The original also counted the neighbors' pulls. Its replacement had dropped the busy ring. | `TestRestartedHostPullsLittleFromABusyRing` has the original history and limit, for the restarted host, and a separate limit for its peers. It holds on 100 seeds. |
| 07dc93a | A race in the test: a site rightly keeps its quorum if a joiner stops before it votes. | `TestSiteRecoversFromTheLossOfAJoinerThatDoesNotVoteYet` covers that case, on 100 seeds. |
| 34cfa50 | As strict: each seed that it tries must pass, and one must meet the precondition. | Unchanged |
| 146149e | Right for tests with slow interceptors, but the package no longer tested the shipped timeout. | `TestStoreWithDefaultOptionsStallsAfter1500Milliseconds` |
| bb776d8 | An assertion was dropped without need. | No start takes over 10 ms, and the fleet converges within 3 s. |
| 55af914 | The original was wrong: not every member meets the second cluster. Restored as it was, it failed 1 of 4 runs. | Some member's `status` names the second cluster, and the original member's `check` fails. |
| b7c0dfd | Races in the tests: a site can rightly suspend a host that stops early. | `TestDeadSiteIsAFinding` runs both stop orders, and no dead host may be `active`. |
| ff26f16 | As strict: a failed `recover` fails the run, whatever its survivors' identities. | `TestFailedRecoveryFailsTheRunAlsoIfItsSurvivorHasANewIdentity` |

**b7ec49d, `--allow-slow-refusals`.** The tests that replay a trace apply the limit of 2 s again. A refusal takes about 1.45 s, so they fail if the machine stops a daemon or the driver for 0.6 s at that moment.

## Not restored

**0836d18, CI on tmpfs.** A sync of 1.5 s rightly gives `storage_failed`, so a test that expects success cannot share a disk with a build. The storage tests still run on the real disk, and those of power loss and frozen disks on ext4.

`TestReplayOfEveryOp` and `TestMultiMachineRunResumes` passed three runs each with the limit of 2 s, on ext4 and a busy machine. That shows no hidden fault, but is too few runs to call the strict forms reliable.

## Tests that the fixes made looser

| Test | What it now permits | Why |
|---|---|---|
| The campaign's operator | Runs `recover` for a gap that cannot close, and `confirm-state` after a site has lost most voters | The costs of the fixes of K5 and K3; see [N218](n218-reboot-stops-reclaim.md) |
| The campaign's restores | Omit two histories | Both have proofs and expected failures: [K4](k4-unseen-grant.md), and [K32](k32-forgotten-export.md) below version 4 |
| The campaign's reclaims and plan changes | Pass `--skip-silent` | That was the default on a80d4a5, so the same changes happen during faults. Scenarios test the new refusals. |
| `TestRecoveryFinishesWhileHostsAreReplaced` | Waits while every inventory lists a destroyed machine | The old test required an unsafe release; see [K1](k1-name-matching.md) |

Two refill tests had applied a limit to the mean of several seeds. After the fixes of [K29](k29-pinned-seeds.md), the test of a burst applies it to each. That of the idle ring keeps the mean, and has the limit for each seed as an expected failure. With those fixes N340 shows at the 14th start, so its two tests check their limits after each of 20 starts instead of once after 10.

Two more were made strict again. `TestMemoryIsReleasedAfterEachPeak` allowed 4 of 8 MiB to remain instead of 1, because the runtime keeps several MiB; it now allows 4 of 32. `TestSyncsSurvivePowerLoss` compared device numbers across mounts, and failed when another test took the loop device. It now compares them across the rename, and the rest of the file's ID across the power losses.

## Review of the changes since 4258a34

A model that had written none of them read the changed lines of the older tests. These were weaker:

| Test | What it had lost | Now |
|---|---|---|
| `TestVethCarriesTrafficAfterTuningSetsAnotherMAC` | The first packet after the change had to arrive. | That is an expected failure of K23, with the daemon stopped. |
| `TestStatusFailsWithoutSpaceOnTheSmallSideOfASplit` | It accepted any number of wrong successes. | Only a STATUS that reaches its deadline may succeed. |
| `TestPortMappingEndsBeforeItsAddressMovesToAnotherHost` | A slow run checks no order. | `TestMoveOfAnAddressWaitsForASlowPortmap` requires the wait on any machine. A slower `portmap` is an expected failure of N39. |
| `TestChainedPortMappingEndsBeforeAnImmediateReuse` | The case of `ringlet-veth` and `release`. The old form was wrong: it failed in its set-up, because such a release is gated for 3 s. | `TestChainedPortMappingEndsBeforeTheReuseOfAReleasedAddress` |
| `TestCheckFindsARingDifferenceThatKeepsChanging` | Its rings differed before the check. | `TestCheckFindsARingDifferenceThatBeginsDuringTheCheck` has the old history. |
| `recovery/baseline_test.go`, before 4258a34 | Three cases that must not release | `TestAnswerOfALaterNodeCompletesNoBaseline` |
| The scripts of N10 and N108 | The daemon's test compared only the number of allocations. | `TestRepeatedLateMountsKeepEveryAllocation` compares IDs and addresses. |
| The script of N115 | No test ran real daemons. | `TestRefusedStaticRequestAfterARebootKeepsTheHolder` has both variants. |

These are as strict, or a right fix made the old form obsolete:

- `TestSyncsSurvivePowerLoss` and `TestMemoryIsReleasedAfterEachPeak`, as described above.
- `TestVethCheckFindsEachDamage` asserts the same; the default scan would repair one damage.
- The guest tests now also require `check` to name the guest. The pasta tests lacked pasta's process.
- `TestHostContinuesWithoutItsRecordedDisk`: `reset` without the disk was unsafe, and its refusal has a test.
- `TestDonorThatHasLostAnExportNeverServes` asserts the exact gap before it runs `recover`. The stall is the expected failure of N218.
- `TestProofThatAWitnessPushesLaterEndsTheVerification` keeps its case, and adds two.
- The tests that delete the founding record or pass `--skip-silent` reach the same states as before. Other tests require the new refusals.
- `test/kubernetes`: `--no-hooks` keeps the old fault, and the refused upgrade is a new step.
- Before 4258a34: the tests of `netns` and `gate` follow the rule that only addresses that reach the host's network are protected. Those of the disk's serial moved, and `decision_test.go`, `movement_test.go` and `upgrade_test.go` lost nothing but the limits per seed of [K29](k29-pinned-seeds.md).

## Review of the changes from 357b19e to db57a366

A model that had written none of them read every test that lost a line. These were weaker:

| Test | Verdict | Now |
|---|---|---|
| `TestSharedGatewayIsReservedUntilNoInterfaceHasIt` | The old form was right. It had lost two refusals, and one loss hid a duplicate. | It requires the refusal of a named request again. [N319](n319-unreserve-frees-shared-gateway.md) restores that of `unreserve`, with a test in the simulator. |
| `TestOriginalKeepsItsAllocationsAfterItsCloneWasConfirmed`, simulator | The refusal of `reclaim` is obsolete only from cluster version 4. | `TestReclaimWaitsForTheReleaseOfInheritedAllocationsBelowVersion4` |
| The same, real daemons | It compared only IDs and addresses. The clone's added changes are set-up for the tests that restart it. | It compares the whole listing after the heal and after a restart. |
| `TestImageBesideARunningOutdatedHostAllocatesNoDuplicate` | 10 s is right: the duplicate now comes later, and 5 s would have shown K3 as fixed. | It also requires a refusal after 5 s. |
| The guest tests that delete their tap | The old forms required the bug [N310](n310-tap-down.md). But no test freed an address whose tap remained. | `TestReleasedAddressIsReusedOnceAPersistentTapIsClosed` |
| The three tests that moved from tmpfs to a loop disk | The old forms required an acknowledgement that a reboot would erase. Two new ones deleted the mount record without showing its effect. | Those require `ErrUnmounted` first. |
| `TestAdoptStateRecoversAMovedDataDirectory` | The old form required an unsafe second `init`. | It requires the refusal before it deletes the founding record. |

These are as strict, or their old form was wrong:

- `TestCheckIgnoresAnAddressThatMovesBetweenReports` required a pass with rings that differed for good, which is K21. Its record is still in transit during the third pass.
- N227's expected failure became a test that requires an allocation. N265's test only uses new helpers. Those of K21, K28, N119, N190 and N233 became assertions; N233's peer cannot join any more, because nothing is saved on a tmpfs.
- `checkNotSuperseded` exempts only a predecessor's record of an offset that it has passed on. The ledger still reports any second host that adopts it.
- The tests of N102 and N247 went with the fixes that were undone. Each bug has an expected failure.

One check stays weaker. The simulator withholds evidence against a predecessor until its successor has answered a round that the owner's domain knows, and the campaign's operator releases inherited allocations that are still unreported after the heal. That is right, because those containers run, but the campaign therefore omits the remaining cases of [N294](n294-inherited-addresses-reissued.md).

None of 2,500 schedules had produced an inherited allocation at all. The fault `restore_provisional` now does, in 201 of 6,000, and gives evidence while the successor is cut off or in another domain. Seed 907 then stalled in the documented refusal of `recover`, so the operator still releases the inherited allocations of a closed domain. Seed 680074825 stalled in the like refusal of `reclaim` across domains, so the operator releases those after that refusal.

With that fault in every schedule, 5 of 9,000 gave a duplicate. In each, the simulator had given false evidence: it overlooked an inherited allocation of an added block, which is pending until the successor has the plan. With that corrected, those and 6,000 more passed.

## Review of the changes from 31cd8eb8 to d00ccc03

No test was deleted, and one assertion was lost:

- `TestSharedGatewayIsReservedUntilNoInterfaceHasIt` required the listing `on request` for an address that no request gets. It still requires a static reservation. No other test had that listing, so `TestStaticReservationIsListedAsAllocatedOnRequest` now does.
- The stub `portmap` of `TestRepeatedDeleteSelectsTheBackendThatLeadsToTheAddress` now removes its rule, because the plugin verifies that. The assertions are the same.
- The tests of a covering tmpfs and of a bind mount moved to a loop disk with the same assertions.
- Two verification tests keep their case and add a slow boot. The firewall tests keep every ruleset, and `moved_test.go` and `joiner_test.go` only share their steps with new tests. The uninstall of the chart waits for two more objects before the same assertion.
- The plan model has its old transitions without `SHARER_SET`. Five mutations follow rewritten code and remove the same rules. The reviewer had worked on two of them, `round-omits-gated-addresses` and `unreserve-frees-shared-gateway`.

## Review of two changes since a80d4a5

A model that had written neither compared them with that release.

- `TestSlowScanKeepsAnAddressThatHasMoved` is as strict with its address on a macvlan. The old fixture used `lo` in a namespace without a link, and protecting that was the bug N37.
- Three of the five mutations that left `rules_closure.go` had lost their code. The other two are restored. The review also found two rules of the baseline without a mutation, one of them without a test: `TestBaselineCountsOnlyTheLatestAnswerOfANode` is new.

## Intermittent failures after 5bc70967

A model repeated the tests of real time and real processes on four busy cores.

**The order of the packages.** With `-race` and no spare CPU, `TestReplayOfEveryOp`, `TestMultiMachineRunResumes` and `TestFleetUpgradesHostByHostUnderLoad` reported late or needless refusals. That is the known issue of overload, and it is not fixed. `make test` had run them beside the simulations, so their load depended on chance. It now runs the simulations, `test/cluster` and the other packages in sequence. The tests' limits and workloads are the same.

| Test | Cause | Now |
|---|---|---|
| `TestReinstalledMachineIsNotReclaimed` | It required a void report, which needs a call of the hook before the round that adds the member. After that round the hook is not asked about a former member's ID. | It waits for the member. `TestRunningMachineThatTheHookReportsIsNotReclaimed` requires the void report, for a new ID. |
| `TestIdleConnectionKeepsNoLargeReply` | The first connection's deadline also covered the large replies of all later ones. | Each request has its own deadline. |
| `TestRestartWithoutDNSKeepsTheAdvertisedAddress` | It killed the daemon while that saved its address in the background. | It waits for the file. |
| `TestOverviewNamesASlowDisk` | Once, fewer than 10 of 10 requests counted as delayed. Probably one waited for the CPU during a background flush; that was not reproduced. | It allocates until the metric is 10, and requires the notice exactly then. `TestEachRequestThatWaitsForASlowDiskIsCounted` requires 10 of 10 in simulated time. |
| `TestDataAndRuntimeDirectoriesThatAreRenamedBackAreVerified` | Its daemon was configured with port 0, so it restored its runtime directory with a new endpoint. The next allocation then needed a grant, and twice timed out. | The daemon has a fixed port, and the allocation is local. |

## Review of the changes from ce7dadc5 to cc6a77da

A model that had written none of them accepted each. It replayed seed 680074825: the refusal of `reclaim` was right, and the simulated operator had never stopped the containers. The tests of ce10fe12 had required a cluster's only host to be confirmed within one request, where P31 gives it 5 s. The old forms of `firstscan_test.go` and `agreement_test.go` still passed.

## Review of the models and four test files against a80d4a5

A model that had written none of them read the differences. No earlier configuration or check of a model changed.

| File | Verdict |
|---|---|
| `model/protocol/voter.pml`, `model/plan/model.pml`, `model/closure/plan.go` | As strict: the earlier configurations keep their transitions. |
| `model/protocol/round.pml`, `model/evidence/model.pml`, `inspection_test.go` | Stricter |
| `gated_test.go` | As strict. Each of four mutations failed it. |
| `agent_test.go` | It no longer reads the cluster ID from disk, because the agent saves that only after the join. `TestFirstUpgradeHasAFallbackAfterAReboot` fails if it is never saved. |
| `test/kubernetes/evidence_test.go` | It no longer requires a reset machine with its former machine ID to become `verified`. That was the bug N4. |

## Review of the changes from 5bc70967 to 0ce8f53f

A model that had written none of them read every test that lost a line.

- 024cda64 turned the scan off in the test of a lost site. That was weaker, and is reverted.
- `TestRestartWithoutDNSKeepsTheAdvertisedAddress` now waits for a background write that it had raced with. A kill before that write is untested.
- The others are as strict or stricter.

Not reviewed: `make mutations` now runs its unmodified tests of real daemons before it loads the processors. One of them had failed there once, on an overloaded machine. Its output was not kept, and repetitions passed. A test beside it later failed because it overwrote `portmap` while that was running, which may have been the cause. Those tests now replace a plugin by a rename.

**Cost.** None in the product.
