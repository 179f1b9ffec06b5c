# N551: `auto` carried nothing over a layer-3 VPN

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** Containers of hosts on one WireGuard subnet did not reach each other.

**Cause.** A route without a gateway counted as a shared link. An interface without a link layer ignores the next hop, and chooses the peer by the packet's destination.

**Fix.** `auto` routes directly only on Ethernet and InfiniBand interfaces.

**Test.** `TestAutoModeTunnelsOverAnInterfaceWithoutALinkLayer`.

**Cost.** Such a VPN carries VXLAN even if it could route the containers' addresses.
