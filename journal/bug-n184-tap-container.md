# N184: the address of a container on a tap is allocated again

A model acting as a tester found it. A switch in user space served the container's only interface. An import lacked the container, a new one got its address, and `check` passed.

## Cause

The fix of N37 made every address private from which no visible path leads to the host. The kernel does not show where a tap's frames go. That fix also deleted the tests that protected taps.

## Fix

In a namespace of the host's user namespace, a tap or a port of Open vSwitch counts as an uplink, unless the namespace has an address over which a VPN could run. Even then, an address on an open Ethernet tap is protected. A tap's copy of another protected address stays private, as with pasta.

A container's own VXLAN or IP tunnel to the host remains private. It looks like a VPN or a nested overlay. Matching it with the host's end of the tunnel is left to try.

## Tests

`TestScanProtectsTheAddressesOfTapsThatTheHostMayServe`, and `TestWhichInterfacesOfAContainerReachTheHost`, which succeeds the deleted table. `countNamespaces` again counts only protected addresses. `TestScanProtectsAnAddressOnAContainersOwnTunnelToTheHost` is expected to fail.

## Cost

A VPN on an Ethernet tap again takes its address from the block, as before N37's fix. That is preferred to a duplicate.
