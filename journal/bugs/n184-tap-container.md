# N184: the address of a container on a tap is allocated again

A model acting as a tester found it. A switch in user space served the container's only interface. An import lacked the container, a new one got its address, and `check` passed.

## Cause

The fix of N37 made every address private from which no visible path leads to the host. The kernel does not show where a tap's frames go. That fix also deleted the tests that protected taps.

## Fix

In a namespace of the host's user namespace, a tap or a port of Open vSwitch counts as an uplink, unless the namespace has an address over which a VPN could run. Even then, an address on an open Ethernet tap is protected. A tap's copy of another protected address stays private, as with pasta.

A container's own tunnel counts as an uplink if its fixed remote address is one of the host's. Only VXLAN was tested; Geneve, GRE and IP tunnels use the same code. An IPv6 remote address counts only in a scan that reads IPv6. Any other tunnel remains private: it looks like a VPN or a nested overlay, and protecting those was N37.

## Tests

`TestScanProtectsTheAddressesOfTapsThatTheHostMayServe`, and `TestWhichInterfacesOfAContainerReachTheHost`, which succeeds the deleted table. `countNamespaces` again counts only protected addresses. `TestScanProtectsAnAddressOnAContainersOwnTunnelToTheHost` covers tunnels. `TestScanProtectsAnAddressOnATunnelWithoutAFixedRemoteAddress` is expected to fail.

## Cost

A VPN on an Ethernet tap again takes its address from the block, as before N37's fix. That is preferred to a duplicate.
