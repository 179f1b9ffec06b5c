# N267: deleting the runtime directory ended the peer port's exemption

A model acting as a tester found it. A container with a chained `portmap` for that port then received the peers' connections.

**Cause.** The fix of [N118](n118-peer-port.md) knew of CNI containers only from their files in that directory.

**Fix.** A CNI allocation with a namespace counts too.

**Test.** `TestChainedPortMappingCannotTakeThePeerPort`.

**Cost.** A host without the exemption lists its allocations every 5 s. A host with CNI containers and NAT now gets the rule even if it lacks `portmap`.
