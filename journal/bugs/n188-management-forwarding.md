# N188: the daemon enables forwarding on a management interface

A model acting as a tester found it. The interface had a route to 10.0.0.0/8 or a backup default route, and the operator had disabled its forwarding.

## Cause

The fix of K23 took every route that overlaps a block for one that carries containers' traffic.

## Fix

Only a route inside a block counts, unless its destination is excluded or reserved. With `masquerade`, the preferred default route counts too.

## Tests

`TestForwardingStaysDisabledOnAManagementInterface`.

## Cost

An interface that only a wider route uses needs [another rule](k23-silent-traffic-loss.md#options-for-the-wider-route).
