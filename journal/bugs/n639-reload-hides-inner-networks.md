# N639: a reload cut a container's inner networks off from its only address

**Found by.** A model acting as a tester, in the fix of N617. Commit 6a547762 has it too.

**Symptom.** After `podman network reload`, the replies from `eth0`'s address to an inner bridge left through `eth0`.

**Cause.** Any earlier route in the container gave the interface a source rule whose table had a default route, which hid the main table.

**Fix.** For an interface with the default route, that table has only the other routes' destinations. It omits those behind a bridge, TUN or WireGuard interface.

**Rejected.** Keeping the decision of the first ADD: Podman deletes the interface before it adds it again.

**Test.** `TestInterfaceWithTheDefaultRouteRepliesToAnEarlierInnerNetwork`.

**Cost.** One request for each other interface and destination, and none for a container's first ADD.

**Remainder.** An inner network behind a bare veth interface looks like another plugin's network, so the table still hides it after a reload. Omitting veth interfaces too would send the replies to another plugin's network through the wrong interface, which the test above forbids. `TestInterfaceWithTheDefaultRouteRepliesToAnEarlierInnerNetworkBehindAVeth` is the expected failure.
