# N189: connections to a bridged container with a reserved address are masqueraded

A model acting as a tester found it. The container saw its neighbour as the gateway.

## Cause

The fix of N69 exempted only output interfaces named `veth*`.

## Fix

A reserved destination behind any bridge is exempt too. An excluded one is always masqueraded, since no container has it.

## Tests

`TestBridgedContainerWithAReservedAddressSeesItsClientsAddress`. `TestMasqueradeCoversAReservedMachineBehindABridgeUplink` is expected to fail.

## Cost

A host whose uplink is a bridge does not masquerade connections to reserved machines, as before N69's fix. The match needs Linux 5.1; an older kernel gets only the rules for exclusions. That path was tried by hand with an unknown key, not on such a kernel.
