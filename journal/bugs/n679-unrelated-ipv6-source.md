# N679: a host with an unrelated IPv6 address did not reach its neighbors' containers

**Found by.** A tester (a model), on real daemons, in 2 of 2 runs. Commit 6a547762 has it too.

**Symptom.** In the mode `auto` on an IPv4-only link, a host with a unique local address on a Docker bridge got no IPv6 reply from its neighbors' containers, and `check --connectivity` failed.

**Cause.** The uplink has no global address, so the kernel selected the source with the longest common prefix. That was the bridge's, to which the neighbor has no route.

**Fix.** In that mode, the cluster's IPv6 prefix and the derived addresses share the address label 82. The kernel compares labels after the output interface and before the common prefix, so an address of the uplink still wins.

**Rejected.** A preferred source on each direct route. It would also override the uplink's address, unless the daemon rewrote all routes whenever that address came or went.

**Test.** `TestHostWithAnUnrelatedIPv6AddressReachesANeighborsContainer`.

**Cost.** One netlink dump per reload, and two labels that an uninstallation deletes. Commit 6a547762 leaves them in place after a rollback, until the next boot. The host's connections to its own containers also take the derived address.
