# N222: a shared old gateway blocks leave

A model acting as a tester found it. A host without allocations was refused, and no command named the address.

## Cause

The fix of N187 keeps a shared address gated, and `leave` counted every gated address.

## Fix

`leave` omits the shared addresses that another host owns. Every other gated address still counts.

## Tests

`TestHostLeavesWithASharedGatewayButNoOtherAddress`.
