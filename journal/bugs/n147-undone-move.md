# N147: `adopt-state` after an undone move discarded the real state

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A daemon started at a new path and set its state aside. The operator moved the directory back and ran `adopt-state`, which kept the unused identity. None of the 10 allocations could be brought back.

**Cause.** Both states had been moved. The command always chose the current one, and made the archive unadoptable.

**Fix.** It chooses the archive if the directory is back where that was written, and the conditions of [N18](n18-old-archive.md) hold. In every other case `--set-aside` can still select the archive afterwards.

**Rejected.** Preferring the archive to every unused state would revive a clone whose directory is moved to a faster disk during its installation.

**Test.** `TestAdoptStateAfterASecondMove`.

**Cost.** None.
