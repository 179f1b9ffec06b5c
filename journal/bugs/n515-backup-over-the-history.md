# N515: a backup over the data directory hid all later events

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** After `cp -a backup/. DATA_DIR/` under a running daemon, the history denied new containers and listed a released one as the holder, for up to a day.

**Cause.** The store appended at the size that it remembered, which left a hole of zeros. The reader stopped there, but the search still took the segment for current, and extended its periods to now.

**Fix.** Each append compares the file's own size, and the recorder begins a new segment at once if it differs. A segment is current only if it is intact up to the batch that was written for this search.

**Cost.** Two `stat` calls for each batch.

**Test.** `TestBackupOverTheDirectoryHidesNoLaterEvent`, `TestDamagedCurrentSegmentIsAGap`.
