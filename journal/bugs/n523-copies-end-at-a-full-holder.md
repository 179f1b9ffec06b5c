# N523: one full holder left a healthy host without copies

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** One of five hosts had under 128 MiB free. The host before it had no copy of its records, and lost them when it was destroyed.

**Cause.** The chain of copies skipped only unreachable holders. A holder without a history answered that every segment had expired, which ended the chain too.

**Fix.** The chain passes a holder that refuses, times out or has expired the segment. For each holder whose disk refuses, a spare stores the third copy, and deletes it once all holders have it.

**Cost.** A host that is no holder keeps a segment until all three holders have it, instead of one. A full holder of 6a547762 is passed, but gets no spare.

**Test.** `TestSpareReplacesAFullHolder`, `TestCopiesPassAHolderWithoutAHistory`.
