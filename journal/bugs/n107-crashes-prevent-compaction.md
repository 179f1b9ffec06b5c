# N107: repeated crashes prevented compaction

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** After 60 kills under load, `state.log` had 6.7 MB for at most 4 allocations.

**Cause.** A start after an interrupted commit wrote all entries as the new file's snapshot, and a log is compacted only once it exceeds its snapshot.

**Fix.** A rewritten state file or mirror keeps the snapshot and the log in separate frames. The same run now peaks at 1.3 MB.

**Test.** `TestRestartsAfterInterruptedWritesDoNotPostponeCompaction`.

**Cost.** None.
