# N330: an original without its runtime directory lost its allocations beside a running clone

**Found by.** A model that acted as a tester, on real daemons. It is a remainder of [N217](n217-clone-displaces-original.md).

**Symptom.** The original restarted at the heal, joined as a new host, and listed none of its five allocations.

**Cause.** The clone's process superseded it before it had merged the epoch that shows the clone's endpoint, and only that epoch counted as proof of a clone.

**Fix.** A superseding process counts too, for a state that was confirmed during this boot.

**Test.** `TestOriginalWithoutItsRuntimeDirectoryKeepsItsAllocationsBesideARunningClone`.

**Cost.** Like every superseded state, it passes on only the allocations of this boot, because it may be a confirmed clone itself.
