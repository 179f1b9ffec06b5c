# N210: one seed name hid another site

**Found by.** A model that acted as a tester of the fix of N125, on real daemons.

**Symptom.** [N125](n125-site-that-the-images-lack.md) remained if one DNS name had addresses in both sites: 50 and 56 duplicates.

**Cause.** A seed counted as a known member if any of its addresses was one.

**Fix.** Every address must be a member's.

**Test.** `TestSeedNameIsUnlistedUnlessEveryAddressIsAMember`.

**Cost.** N125's wait also applies to a name with one outdated address.
