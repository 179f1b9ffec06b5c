# N163: a `ct original` rule causes a false notice

A model acting as a tester found it. `status` advised adding two rules that the chain already had.

## Cause

The library failed to decode that expression, and the chain then looked empty.

## Fix

`firewall/rules.go` decodes each expression by itself.

## Tests

`TestRuleForOtherTrafficDoesNotHideADroppingPolicy`.

## Cost

None.
