# N486: a location record that a full disk had refused was never written

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** The state was moved off a full root disk. A later boot with the previous `data-dir` lost 6 allocations.

**Cause.** A failed write of the record was only logged, and the record counted as written.

**Fix.** The record is part of the commit: if its write fails, so does the store, which retries every 200 ms. A retry in the background would have left the changes in between unprotected. Moving off a full root disk is a likely reason for a move, so the record is padded to one sector, and is overwritten in place if the disk has no room for a new file. A start syncs the record that it reads, because its writer may have died before the sync.

**Test.** `TestChangesFailUntilTheLocationRecordIsDurable`, `TestAdoptionFailsUnlessItUpdatesTheLocationRecord`, `TestMoveOffAFullRootDiskIsRecorded`, and the mutation `failed-record-write-is-ignored`.

**Cost.** A host whose record must change and cannot refuses changes. On a full disk that concerns Btrfs, a record over 512 bytes, and one that 6a547762 has written.
