# N575: after a boot with new IP addresses, an ordinary start took a peer's released static address

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** Three hosts booted with new endpoints. An ordinary start got a peer's pinned address while 1,019 of 1,021 addresses were free.

**Cause.** For 5 s such a host offers none of its deferred addresses. It still offered its pinned ones, so they were the only ones that a last resort could find.

**Fix.** A donor that withholds deferred addresses also withholds its pinned ones. The start gets a deferred address of its own host at its timeout. This costs nothing else.

**Not changed.** Within those 5 s, a host that has nothing but pinned addresses still uses or gives one, if every other reachable address is deferred. A rule that a host with deferred addresses sends no last resort would narrow that. But it would also prefer a deferred address, which may be in use behind a split, to one that a peer keeps for its next starts.

**Test.** `TestLastResortLeavesAPinnedAddressWhileItsOwnerHasDeferredOnes`, which the mutation `pin-precedes-deferred-address` fails.
