# N698: the tunnel missed the return of the advertised address

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** In a restart of the network, a host's advertised secondary address returned 3 s after its default route. No traffic passed its tunnel until the next audit, 28 to 81 s later.

**Cause.** The reload after the default route found the address missing, as it is behind NAT, and left the source to the kernel. The socket filter dropped the events of new addresses.

**Fix.** While no interface has the advertised address, the filter accepts the local route of exactly that address, which causes a reload. For IPv6, that route follows duplicate address detection. A new watch also causes one reload, because the address may have appeared just before it.

**Alternatives.** Retries would never end behind NAT. A watch of all addresses would wake the daemon at each container's start.

**Cost.** One more reload at the start of a daemon behind NAT.

**Tests.** `TestOnlyTheWatchedLocalAddressIsReported` and `TestAdvertisedAddressIsAwaitedUntilItIsLocal`.
