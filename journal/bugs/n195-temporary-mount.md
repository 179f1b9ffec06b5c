# N195: a temporary mount invalidated the real state

**Found by.** A model acting as a tester of the storage fixes. It is a regression of commit 3af4f81.

**How it showed.** An empty disk covered the data directory for 3 s. After a reboot without it, the complete state was set aside as stale.

**Cause.** The idle check copied the state to the new filesystem, and at once marked the old file as replaced.

**Fix.** A file on another filesystem stays open, and is marked just before the store acknowledges an entry that is not replicated data, or recovers from a failed write.

**Rejected.** Marking before any entry would fix only an idle fleet, because gossip is saved too.

**Test.** `TestCoveredStateStaysUsableUntilItLacksALocalEntry`, and the mutation `covered-file-stays-usable`.

**Cost.** If the daemon restarts before that entry, the old file stays unmarked, as after a disk replacement with the daemon stopped. A later boot from it then depends on the verification by peers. An allocation during a temporary mount is still saved only on that disk.
