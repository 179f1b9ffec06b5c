# N193: an older copy replaced the state of a late disk

**Found by.** A model acting as a tester of the storage fixes. It is a regression of commit 3af4f81.

**How it showed.** An earlier move had left a copy under the mount point. The daemon started on it, and kept it when the disk was mounted. 10 of 15 allocations were lost, and their addresses were given out again.

**Cause.** The choice between two states asked only whether the running one held allocations, and never which one was newer.

**Fix.** One function, `findReasonToKeep`, decides at the start and while running. The found state wins only if it has entries that the running one lacks, and nothing depends on the running one.

The store records the sequence S at which it began to use its present directory. It has written entries after S nowhere else, so a copy with an acknowledged entry after S has one that the running state lacks. Every directory that this boot has left ends at or before S. Between copies, only an allocation that was requested in this boot, and that the newer copy lacks, makes the running one needed.

**Rejected.** Comparing the last sequences fails, because the old copy appends entries of its own while it runs.

**Test.** `TestNewerCopyOnALateDiskWinsUnlessTheOlderOneHasAllocated`, `TestNewerCopyDisplacesAnOlderOneWithAHigherSequence`, and the mutation `restart-forgets-first-sequence`.

**Cost.** Two more numbers in the runtime directory. The rule cannot merge a true fork. If the old copy has allocated before the mount, it stays, and can reissue the disk's addresses until a peer proves it stale: this belongs to [the remainder of N10](n10-late-mount.md). If it has only released, those releases are set aside with it. Copies that diverged in earlier boots are ordered by their sequences alone, and a last frame that the marker does not cover does not count. Cluster version 1 records no boots, so every allocation counts as one of this boot.
