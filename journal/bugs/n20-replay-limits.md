# N20: the replay had limits that the writer lacked

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** Over 131,072 scattered addresses passed through a host between two rounds. Its snapshot held them in one array, and the daemon never started again.

**Cause.** Only the decoder limited the length of an array.

**Fix.** The limit is gone. It never bounded memory, since arrays nest; the input's size does. A snapshot omits a set that earlier releases could not read, which only makes the restarted host's next answer causal.

**The same mistake elsewhere.** We compared each validation of the replay with its writer. Four checked offsets against the current plan, although a snapshot can hold offsets of a block that the plan has dropped: gated addresses, an open domain's newest epoch, exports and quarantines. They now accept them.

**Test.** `TestReplayAcceptsAnyNumberOfUnreportedSpans`, `TestReplayIgnoresAGatedOffsetOfADroppedBlock`, `TestSnapshotWithAnOpenEpochOfADroppedBlockIsReplayed` and `TestReplayAcceptsAnExportOfADroppedBlock`.

**Cost.** None.
