# N18: `adopt-state` revived an old clone

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A host installed from an image had correctly set that state aside. Later it was drained, and `adopt-state` ran after a disk move. It took the original's identity and reissued 10 addresses.

**Cause.** The declaration does not say which move it is about, and the command assumed the archive whenever the current state held no allocation.

**Fix.** It assumes that only if the current state is empty, or if the archive is from this boot and the current log shows that no allocation was ever made. Otherwise it changes nothing, and asks for `--set-aside NAME`.

**Rejected.** The boot alone misses a clone that has run for months, and the allocations alone miss one that never got a container.

**Test.** `TestAdoptStateNeedsTheNameOfAnArchiveThatMayBeUnrelated` and `TestAdoptStateRecoversAMovedDataDirectory`.

**Cost.** A new flag, which is needed after a reboot, an allocation or a compaction of the new state.
