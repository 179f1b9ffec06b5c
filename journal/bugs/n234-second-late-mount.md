# N234: a displaced copy won at the next late mount

**Found by.** A model acting as a tester of the storage fixes. It is a gap in the fix of [N193](n193-older-copy-after-late-mount.md).

**How it showed.** An old copy under the mount point received 60 releases before the disk displaced it. At the next late mount the disk's state was set aside, and its 8 addresses were given out again.

**Cause.** Copies from earlier boots are ordered by their sequences, and the releases had left the old copy with the higher one.

**Fix.** A state that displaces a copy of itself is rewritten with a sequence 2^32 above that copy's mirror, before the store opens. The gap covers a last frame that only the displaced file has.

**Rejected.** Marking the displaced file works only while a descriptor of it is open, so not for a mount while the daemon is stopped.

**Test.** `TestDisplacedCopyLosesEveryLaterLateMount`, and the mutation `displaced-copy-stays-ahead`.

**Cost.** One more rewrite of the state at such a mount. If the disk has no room for it, changes fail with `storage_failed` until it has. The old order remains if the daemon is killed just before that rewrite ends, or cannot write the disk when it is mounted.

**Since then.** With [a mount record](n235-identity-under-mount-point.md) the old copy never runs, so this rule and its gaps apply only without one. The expected failure is `TestCopyLosesALateMountAfterItsDisplacementWasInterrupted`.

**Why the rest stays.** Only a write after the mount can record which copy has won. If the daemon ends before that write, the next late mount finds the same files as on a host that has never compared the two copies. Each has acknowledged entries that the other lacks, so either choice loses some.

**Ended by [the location record](../location-record.md).** The copy under the mount point never runs, so it cannot overtake the other. `TestCoveredCopyNeverRunsBeforeALateMount` replaces both tests above.
