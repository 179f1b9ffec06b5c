# N109: a restored hard-link backup was accepted

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A `cp -al` backup from before a compaction was restored after a reboot. It passed every check, and 20 of 20 addresses were reissued.

**Cause.** Hard links keep the marker's inode, and the backup kept the replaced state file alive.

**Fix.** Once a new state file is durable, the writer overwrites the binding in the old one's header, through its descriptor, if that file still has a name. Such a file is `stale`. This also covers a directory that was renamed, and a disk that was replaced, under a running daemon. Earlier releases see it as `moved`.

**Test.** `TestReplacedStateFileIsNeverAcceptedAgain`, and the mutation `replaced-file-stays-usable`.

**Cost.** One write and sync for each replaced file that still has a name. A crash between the rename and that write leaves the backup to the verification by peers.
