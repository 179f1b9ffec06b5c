# N524: one deleted data directory made every search partial

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** After one host had restored its state from the mirror, every search in the fleet exited with 2 until that daemon restarted. Its lost copies were never replaced.

**Cause.** The store's index kept the deleted files, so reads failed, and senders were told the old sizes.

**Fix.** The index is read again for each search, and whenever a file differs from it. A loss or a restart changes the store's generation, upon which senders ask for all sizes again. The second holder also returns a source's own finished segments.

**Cost.** One listing of the directory for each search, and one request for each 256 segments after a peer's restart.

**Test.** `TestDeletedDirectoryIsRefilled`.
