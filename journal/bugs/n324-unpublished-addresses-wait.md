# N324: addresses without a published port waited for portmap

**Found by.** A model that acted as a tester. The fourth fix of [N39](n39-stale-port-mapping.md) had caused it.

**Symptom.** After the collection of 200 containers without ports, other hosts were refused their addresses for 30 s, and `status` knew of no problem.

**Cause.** Every address without a DEL stayed on its host until `portmap` had run for it, one at a time.

**Fix.** The plugin first lists the destinations of all mappings, once per scan and without the xtables lock. Only those addresses wait, or all if the listing fails. Their removals no longer queue behind the periodic pass. `status` reports addresses that have waited for over 5 s.

**Test.** `TestAddressWithoutAPortMappingMovesWithoutWaitingForPortmap`.

**Cost.** One dump of the NAT table for each scan that passes such an address.
