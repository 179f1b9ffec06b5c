# N285: collecting one interface removed the published ports of another

**Found by.** A model that read the code. Another reproduced it with the executables and the standard `portmap`.

**Symptom.** A container had two interfaces on one network, and published a port through the first. The second ended without a DEL. Its CNI GC or collection removed the port.

**Cause.** The fix of [N39](n39-stale-port-mapping.md) sent `portmap` a DEL for every such attachment. `portmap` finds its iptables rules by network and container, and its nftables rules by the container alone. That DEL also named no backend, so it missed the rules of a chain with `"backend": "nftables"` on a host that has iptables.

**Fix.** The plugin first lists the container's rules in both backends. It sends the DEL only to a backend with a rule that leads to the attachment's address. If it finds no rule at all, it sends the DEL as before, since a listing can fail. Both backends were run with `portmap` 1.7.1.

**Tests.** `TestCollectionOfOneInterfaceKeepsThePortMappingsOfAnother` and `TestRepeatedDeleteSelectsTheBackendThatLeadsToTheAddress`.

**Cost.** Four to six short processes for each attachment that ends without a DEL. If both interfaces publish ports, `portmap` removes both, as it does for a runtime's DEL.
