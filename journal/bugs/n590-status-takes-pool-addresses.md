# N590: CNI STATUS took a pool's free addresses

**Found by.** A model acting as a tester of the fix of [N507](n507-status-ignores-pools.md), which caused it. No release has it.

**Symptom.** Idle hosts that only answered STATUS took the pool's addresses from the host that used it. That host then refused starts in a split, and the ring never came to rest.

**Cause.** STATUS searched the pool as a request does, which counts as a use.

**Fix.** STATUS reads the counts that the host already has.

**Test.** `TestStatusTakesNoAddressOfAPool`.

**Cost.** See N507.
