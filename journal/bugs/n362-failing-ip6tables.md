# N362: a failing ip6tables-save counted as no IPv6 mapping

**Found by.** A model that acted as a tester. It was a gap in the fix of N321.

**Symptom.** A dual-stack container ended without a DEL while `ip6tables` was absent. Its address moved, and its IPv6 port led to the next holder.

**Cause.** The listing ignored that failure, which is normal on a host without IPv6.

**Fix.** It fails if the recorded attachment has an IPv6 address.

**Test.** `TestListingFailsWithoutIP6TablesOnlyForAnIPv6Attachment`.

**Cost.** Where that program never works, such an address stays on its host for 10 minutes.
