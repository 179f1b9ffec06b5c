# N174: a bridge does not learn of a move on the same host

A model acting as a tester found it. A static address moved from a bridge to `ringlet-veth`, and its former neighbours lost traffic for 25 to 50 s.

## Cause

Addresses were announced only when their owner changed.

## Fix

On a host whose containers are on a bridge, the daemon also watches for routes to single addresses, and announces each that leads elsewhere. Announcing in the plugin was rejected, because closing a packet socket would delay each ADD.

## Tests

`TestBridgeLearnsThatAnAddressHasMovedToARoutedContainer`.

## Cost

On such a host, each start of a routed container wakes the daemon and sends one broadcast.
