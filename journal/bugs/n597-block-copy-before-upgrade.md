# N597: a block-level copy that 6a547762 had made stayed unprotected

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** After `dd`, `adopt-state` and the upgrade, a boot with the old disk lost 3 allocations and reissued their addresses.

**Cause.** Both disks kept one marker, and the source ended exactly one entry before the minimum sequence, as the copy in use can after a crash.

**Fix.** A state whose record has no disk hash, or another one, [gets a new marker](../location-record.md#what-a-rollback-leaves-behind).

**Test.** `TestUpgradeOutdatesTheSourceOfAnEarlierBlockLevelCopy`, and the mutation `upgraded-block-copy-keeps-marker`.

**Cost.** On a disk with a serial, the first start after the upgrade rewrites the state file, and the record is written twice. A snapshot of only the data disk from before the upgrade then needs `reset --disk-lost`.

**Still open.** Without serials, both disks show the same bytes and identity, so the boot cannot tell the former disk from the one in use. It counts as a snapshot, which only peers can detect. `TestBootWithTheSourceOfABlockLevelCopyIsRefusedWithoutSerials` is the expected failure.
