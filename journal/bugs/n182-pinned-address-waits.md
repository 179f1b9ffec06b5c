# N182: a cut-off host waited for a scan that could free nothing

**Found by.** A model that acted as a tester of the fix of N35, on real daemons.

**Symptom.** With only static addresses free and one address gated for good, each start took 850 ms.

**Cause.** A pinned address was served at once only if no address was gated.

**Fix.** Only the gated addresses that no scan has found on an interface count.

**Test.** `TestIsolatedHostServesAPinnedAddressAtOnce`.

**Cost.** None.
