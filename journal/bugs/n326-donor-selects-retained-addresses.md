# N326: a donor kept selecting addresses that it could not give

**Found by.** A model that acted as a tester. The fourth fix of [N39](n39-stale-port-mapping.md) had caused it.

**Symptom.** Starts got `no_space` while a donor had 20 free addresses, beside 8 that waited for `portmap`.

**Cause.** Only the last step of a transfer omitted those 8. The donor selected them, as the oldest, for every request.

**Fix.** They are missing from the space from which donors and defragmentation select.

**Test.** `TestDonorGivesOtherAddressesThanThoseThatWaitForPortmap`.

**Cost.** None.
