# N371: a host that booted on a full disk blamed its peers

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** Allocations got `not_ready` and the advice to retry shortly, until the disk was freed.

**Cause.** The fix of [N354](n354-stall-counts-as-a-cut.md) keeps that host `verifying`.

**Fix.** A request that has waited for the verification in vain returns the disk's error, if there is one.

**Test.** `TestHostThatBootsOnAFullDiskReportsTheDisk`.

**Cost.** None.
