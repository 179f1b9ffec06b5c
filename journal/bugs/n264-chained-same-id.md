# N264: a restarted container's chained port led to its old address

A model acting as a tester found it. A container ended without a DEL, was collected, and started again with its ID and another address. Its port then led to the next holder of the old one.

**Cause.** The fix of [N39](n39-stale-port-mapping.md) removed only the mappings of IDs without an allocation, and `portmap` keeps a container's earlier rules.

**Fix.** An ADD that finds its own ID's file for another address sends `portmap` a DEL, before the chain adds the new rules.

**Test.** `TestChainedPortMappingEndsWhenItsContainerGetsAnotherAddress`.

**Cost.** That ADD waits for one run of `portmap`.
