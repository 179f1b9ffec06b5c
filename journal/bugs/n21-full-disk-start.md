# N21: no start on a full disk after a power loss

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A daemon was serving from its file's padding on a full disk. After a power loss it exited with `no space left on device`.

**Cause.** If the marker is behind the log, the last frame may be only in the page cache, so the start wrote a new file.

**Fix.** If there is no space for that, the start syncs the old file, reads it back from the device, zeroes any unacknowledged frame and continues in place. If it can read the state but write nothing, it starts with a failed store, which answers lookups and retries every 200 ms.

**Test.** `TestStartOnAFullDiskServesFromThePadding`, with a crash before every operation of the commit and of the start, and `TestStartOnAnUnwritableDiskReturnsAFailedStore`.

**Cost.** None.
