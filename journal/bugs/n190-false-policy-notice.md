# N190: status reports a dropping policy although the traffic passes

A model acting as a tester found it. The accepting rule was behind a jump with a state, a negation or a set.

## Cause

The fix of N142 recognized a few shapes of condition, and took all others for restrictions.

## Fix

The rules are evaluated in order for sample packets, with the kernel's registers, sets, concatenations, maps and marks. The chains of the prerouting and forward hooks that precede the policy can set those marks. The samples are new connections with the block's first and last address, and with each address at which a compared range begins or ends. They pass through the block's bridge if that has a port, and otherwise through a veth interface.

## Tests

`TestDroppingPolicyIsJudgedByStatesNegationsAndSets`, the tests in `directions_test.go`, and `TestPolicyThatAcceptsTheContainersBridgeCausesNoProblem`.

## Cost

A host with a dropping policy evaluates up to 64 addresses per block instead of two, and also reads the earlier chains.

## Second fix

A condition that the samples lack, such as an ipset, still caused a notice that stated a drop. The evaluation now continues after such a condition. If the rest of that rule applies and could prevent the drop, also through a mark, the notice says that the traffic may be dropped and that Ringlet cannot evaluate a condition. No evaluation can decide a rate limit or a queue to another program.

The samples have a time to live. The kernel now looks up each key of a set, so the sets that [N272](n272-blocklist-delays-repair.md) had excluded count again, and Ringlet's own search of ranges is gone. A ruleset with a set of 100,000 networks took 3 ms. Such a set still adds no sample addresses.

The tests are `TestConditionThatEveryPacketMeetsCausesNoNotice`, `TestLargeSetThatAcceptsTheBlockCausesNoNotice` and `TestNoticeFollowsEachVerdictAndNamesItsUncertainty`.
