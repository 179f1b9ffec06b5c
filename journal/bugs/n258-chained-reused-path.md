# N258: a chained port mapping outlasted its container if the namespace path was reused

A model acting as a tester found it. A container ended without a DEL, and the next one had the same namespace path. The old host port led to the address's next holder.

**Cause.** The fix of [N39](n39-stale-port-mapping.md) took any interface of that name at that path for the old container's.

**Fix.** The ADD records the namespace's inode and cookie, and only an interface in that namespace counts.

**Test.** `TestChainedPortMappingEndsAlthoughItsNamespacePathIsReused`.

**Cost.** None. Before Linux 5.14 there is no cookie, so a namespace that also reuses the inode still counts.
