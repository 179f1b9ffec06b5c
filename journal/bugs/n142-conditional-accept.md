# N142: a rule for other traffic hides a dropping policy

A model acting as a tester found it. A rule or jump for one VPN interface suppressed the notice.

## Cause

The other conditions of a rule with a source, and all conditions of a jump, were ignored.

## Fix

A rule or jump counts only if each of its conditions holds for traffic between containers. The rules are now decoded one expression at a time, because the library failed on `ct original`, which caused a false notice.

## Tests

`TestRuleForOtherTrafficDoesNotHideADroppingPolicy`.

## Cost

A rule that also names a bridge's interface now causes the notice.
