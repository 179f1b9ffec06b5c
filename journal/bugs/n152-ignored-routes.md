# N152: the overlap check ignores some routes

A model acting as a tester found it. `block add` accepted addresses with a `local` or `blackhole` route, and `enable-ipv6` those inside a route to `fc00::/7`.

## Cause

Only unicast routes were read, and IPv4's limit for the parts of a default route applied to IPv6.

## Fix

Routes of every type count, except those that the kernel derives from addresses. IPv6 routes count from /7.

## Tests

`TestRoutesOfEveryTypeOverlapANewBlock`.

## Cost

More setups need `--allow-routed`.
