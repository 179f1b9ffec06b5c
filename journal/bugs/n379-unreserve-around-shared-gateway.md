# N379: below cluster version 4, ending a wider static reservation freed a shared gateway

**Found by.** A model that acted as a tester of the fix of [N319](n319-unreserve-frees-shared-gateway.md), on real daemons. a80d4a5 has the bug too.

**Symptom.** The importer released a gateway inside a static /30. After `unreserve` of that /30, a waiting start got the address, which two other hosts had.

**Cause.** Such a gateway has no reservation of its own below version 4, and the guard covered only reservations of one address.

**Fix.** In a migrated cluster, the guard covers every address of a static reservation that keeps no other.

**Test.** `TestUnreserveAroundASharedGatewayIsRefusedBelowVersion4`.

**Cost.** There, ending any static reservation needs `--skip-silent` while a host is silent. It is refused while an interface has one of its addresses without an allocation.
