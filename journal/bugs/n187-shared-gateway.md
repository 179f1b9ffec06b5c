# N187: a shared old gateway blocks recover and reclaim

A model acting as a tester found it. The host that held `interface/ADDRESS` was destroyed. After one scan on a survivor, both commands refused.

## Cause

The fix of N22 forgot that the address was shared after one unanswered claim.

## Fix

Sharing is a fact of the address plan: [shared gateways](../shared-gateways.md) has the design, and the earlier fixes that it replaced.
