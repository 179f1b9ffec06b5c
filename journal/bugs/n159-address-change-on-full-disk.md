# N159: the daemon exited when its address changed on a full disk

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A host without `advertise` had a full disk, and its address changed. The daemon exited with 1.

**Cause.** That of [N123](n123-runtime-directory-on-full-disk.md): a failed last flush before reopening the store was fatal.

**Fix.** Both paths use `restartInstance`, which only logs that error.

**Test.** `TestFailedLastFlushDoesNotStopARestartingInstance` covers `restartInstance`. The change of address itself was checked only with the tester's script.

**Cost.** That of N123.
