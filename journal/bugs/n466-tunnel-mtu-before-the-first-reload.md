# N466: a container got the MTU of an IPv4 tunnel on an IPv6 host

**Found by.** `TestTunnelConnectsHostsThatHaveOnlyIPv6`, on a starved machine.

**Symptom.** A container that started just after its host had joined had an MTU of 1,450 instead of 1,430, for its whole life. Its largest packets did not fit the tunnel.

**Cause.** Only a reload selected the host's address, and only once the ownership was known. If it became known between two reloads, the update in between sized the tunnel without an address, as for IPv4.

**Fix.** Any update selects the address while there is none.

**Test.** `TestFirstOwnershipBetweenReloadsKeepsTheMTUOfAnIPv6Tunnel`.
