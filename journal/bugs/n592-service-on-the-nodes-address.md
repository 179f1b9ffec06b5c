# N592: a Service on the node's own address disabled its published ports

**Found by.** A model acting as a tester of the fix of [N495](n495-ipvs-services.md), which caused it. No release has it.

**Symptom.** With an external IP equal to the node's address on `kube-ipvs0`, no published port answered there.

**Cause.** Every address of that interface was exempt, for all ports.

**Fix.** An address that another interface has too is not exempt.

**Test.** `TestPublishedPortLeavesTheAddressesOfServicesAlone`.

**Cost.** On such an address, a published port precedes a Service with the same port.
