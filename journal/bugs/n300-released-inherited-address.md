# N300: `reclaim` ignored an inherited address that was released while on an interface

**Found by.** A model that acted as a tester of the fix of [N294](n294-inherited-addresses-reissued.md), on real daemons.

**Symptom.** A host released its inherited allocations while the containers still had the addresses. A reclaim of its old identity succeeded, and another host allocated them.

**Cause.** That fix let the guard skip each address that the epoch listed for the host. But the list had only allocations, so the reclaim's own rounds dropped the released ones before the takeover.

**Fix.** The list also has the gated addresses that the host does not own. So it covers a release at any time, and the containers of a host that has lost its state. The guard skips an address only while it is allocated.

**Test.** `TestReleasedInheritedAddressStaysProtectedWhileItIsConfigured`, and one mutation.

**Cost.** Each report to a guard carries the two bitmaps that a report to `check` has.
