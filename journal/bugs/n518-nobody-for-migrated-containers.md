# N518: the history denied migrated containers

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** `lookup --at` said that no container had an address before its import, and for good if the import had omitted that container.

**Cause.** Ownership passed for proof that every holder has an allocation.

**Fix.** `Gained` and `Lost` now enclose only the time in which the host accounts for an address: not during an import, not before the first scan, and not while a scan finds it without an allocation. An imported allocation has no known start. Reusing these two events, instead of adding one for an unknown holder, makes daemons of 6a547762 answer rightly from the new segments too.

**Cost.** A copy of the owned set after each scan. An address that stays on an interface after its release is a gap until it leaves. An address that is configured by hand is known only from the scan that finds it.

**Test.** `TestMigratedContainerIsAGap`, `TestImportedAllocationHasNoKnownStart`.
