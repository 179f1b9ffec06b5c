# N598: after `reset`, the source of a block-level copy ran

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** A boot with the old disk served under the identity that was reset, and reissued 3 addresses.

**Cause.** `reset` recorded only the path and the directory's birth time, which `dd` keeps.

**Fix.** It records the disk hash too. It still records no mount point, because the operator may remove the disk after a reset. The refusal, which printed an empty mount point, names the path instead.

**Test.** `TestSourceOfABlockLevelCopyNeedsAnAdoptionAfterAReset`.

**Cost.** None.
