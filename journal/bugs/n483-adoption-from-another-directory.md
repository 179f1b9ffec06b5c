# N483: `adopt-state` revived a reclaimed identity from another directory

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** A host joined anew on a copy of its data directory, and saw its old identity reclaimed. `adopt-state` then accepted the original directory, and the host reissued 3 addresses while cut off.

**Cause.** The command looked for the end of the identity only when it took a state from an archive, and only in later archives.

**Fix.** Every adoption examines every other state that it can find: the mirror, the data directory, the recorded directory, and the archives of both. If none shows the end, [N307](n307-adopted-after-recovery.md) applies.

**The same mistake elsewhere.** `reset` deleted the location record, so a copy at a previous path then ran without any adoption. It now leaves a record that names the directory and no state.

**Test.** `TestAdoptStateRefusesAReclaimedIdentity` and `TestCopyAtAPreviousPathNeedsAnAdoptionAfterAReset`.

**Cost.** The command reads each of those logs once.
