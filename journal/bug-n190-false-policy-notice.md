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

## What remains

A condition that the samples lack, such as an ipset or the time to live, still causes the notice, because a missing notice is worse. `TestConditionThatEveryPacketMeetsCausesNoNotice` is the expected failure. So does a large set that accepts the block, since [N272](bug-n272-blocklist-delays-repair.md). Routed containers beside an active bridge are not sampled.
