# N230: both directories were renamed back in one boot

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** The host allocated a forgotten address before a peer's count set its state aside.

**Cause.** The old state file was marked as replaced, so the daemon restored it from the equally old mirror. [K33's fix](k33-old-directory.md) verified such a start only if the data directory was missing.

**Fix.** Every start that restores from the mirror is verified, from cluster version 4.

**Test.** `TestDataAndRuntimeDirectoriesThatAreRenamedBackAreVerified`.

**Cost.** K33's cost now applies to any data directory that is damaged or replaced while the daemon is stopped.
