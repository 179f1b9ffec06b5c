# N497: a local user kept the daemon from restarting

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** With a data directory of mode 0755, as the kubelet creates it, any user could wait for its lock, and got it at the next restart.

**Cause.** `flock` needs only read permission.

**Fix.** Before it locks a directory, the daemon removes the read permission of those who cannot write to it. Mode 0700 was not chosen, because the directory may be shared with the daemon's group, or be a mount point with other content.

**Rejected.** A lock file would not exclude a daemon of 6a547762, and would end with the deletion of the directory's files.

**What remains.** A process that opened the directory before this release first ran keeps its descriptor until it ends. Ignoring that lock would also ignore a running daemon of 6a547762. The expected failure is `TestDescriptorFromBeforeTheRestrictionCannotTakeTheLock`.

**Test.** `TestLockHidesTheDirectoryFromUsersWhoCannotWriteToIt`.

**Cost.** Other users can no longer list the directory.
