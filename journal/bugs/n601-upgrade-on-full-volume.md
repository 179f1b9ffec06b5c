# N601: an upgrade on a full logical volume ended all allocations

**Found by.** A model that acted as a tester of the fixes for N481 to N486, on the executables.

**Symptom.** A host that had allocated with 6a547762 answered `storage_failed`. The fix of N485 had caused it.

**Cause.** The start failed the store if it could not create the file with the serials, which 6a547762 never wrote on these layers.

**Fix.** On a full disk, the start logs a warning, and the next start tries again. The file's absence leaves the host as protected as before.

**Test.** `TestUpgradeOnAFullOrReadOnlyDiskPostponesTheNewMarker`.

**Cost.** None.
