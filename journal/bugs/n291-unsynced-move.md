# N291: the documented move of the data directory did not survive a power loss

**Found by.** A model that acted as a tester. Commit a80d4a5 has it too.

**Symptom.** Power failed within 20 s of the move. The new `data-dir` line was gone, and the host joined as a new one, or served the previous directory and reissued 10 addresses.

**Cause.** Neither `mv` nor an editor syncs, and `adopt-state` synced only the new directory.

**Fix.** `adopt-state` syncs the configuration file, and the parents of the new and the previous directory. The manual adds `sync`, for a path that is set elsewhere, such as in a unit file.

**Test.** `TestAdoptedMoveSurvivesAPowerLossOfThePreviousDisk`, `TestAdoptStateSyncsTheConfigFile`.

**Cost.** None.
