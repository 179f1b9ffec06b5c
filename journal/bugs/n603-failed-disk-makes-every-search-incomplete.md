# N603: one failed data disk made every search incomplete

**Found by.** A model that tested the fixes of the history on real daemons.

**Symptom.** While one host's disk returned EIO, every `lookup --at` and `history` in the fleet exited with 2, without a gap and without the host's name.

**Cause.** A read error and an answer that was cut for its size shared one flag. Only the second can hide a holder inside a recorded ownership.

**Fix.** An answer reports a read error separately, and its host counts as unreached, by name. Its records still count, and missing ones leave gaps, as those of a stopped host do.

**Cost.** None. A host on commit 6a547762 with a failed disk still makes searches partial.

**Test.** `TestUnreadableStoreCountsAsAnUnreachedHost`.
