# N356: a DEL left a published port if portmap had no effect

**Found by.** A model that acted as a tester, with Podman. Commit a80d4a5 has the bug too.

**Symptom.** `iptables` was briefly absent during `podman rm`. The published port then led to the address's next holder, and nothing retried.

**Cause.** The fix of N333 checked the result of `portmap` only for a container that had ended without a DEL.

**Fix.** `ringlet-veth` checks it for its own mappings too. If one may remain, the DEL succeeds but keeps both records, so the daemon retains the address and retries. An ADD of `ringlet-veth` that gets the address fails unless it can remove the mapping.

**Alternatives.** Failing the DEL would keep a pod `Terminating` for as long as the firewall cannot be listed.

**Test.** `TestAddressGetsNoHolderAfterADeleteWhosePortmapHadNoEffect`.

**Cost.** A few calls of `iptables` and `nft` for each DEL of a container with published ports. The runtime's own DEL of a chained `portmap` is not checked, because every DEL would need them. That case belongs to [N39](n39-stale-port-mapping.md).
