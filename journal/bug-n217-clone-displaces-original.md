# N217: an original sets its state aside after its clone was confirmed

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** A clone was confirmed while its original was cut off. After the heal the original lost its identity and its 13 allocations, as on a80d4a5. The clone may now give the identity up too.

**Cause.** The clone has answered a round, which proves that the original's log is incomplete. That proof ignores the order of boots.

**Fix.** Open, and no fix was attempted. Ignoring the proof would be unsafe: the clone may have given away addresses that the original still counts as free, and has voted under its identity. A fix must move the original's allocations to a new identity, which changes the protocol. The old identity keeps its space until it is reclaimed.

**Test.** The expected failure `TestOriginalKeepsItsStateAfterItsCloneWasConfirmed`.

**Cost.** None.
