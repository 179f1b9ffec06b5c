# N190: status reports a dropping policy although the traffic passes

A model acting as a tester found it. The accepting rule was behind a jump with a state, a negation or a set.

## Cause

The fix of N142 recognized a few shapes of condition, and took all others for restrictions.

## Fix

The rules are evaluated for two sample packets: new connections with the block's first and its last address. That covers masks, negations and sets alike, and also reports a rule that accepts only established connections.

## Tests

`TestDroppingPolicyIsJudgedByStatesNegationsAndSets`. `TestDroppingPolicyIsEvaluatedForMarksMapsAndTheWholeBlock` is expected to fail.

## Cost

A rule that omits only the middle of a block is not reported. A condition that the samples lack, such as a mark or a bridge's name, still causes the notice.
