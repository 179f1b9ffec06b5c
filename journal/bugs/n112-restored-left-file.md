# N112: a restored `left` file stopped the daemon

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A backup from between `leave` and `reset` was copied over a later state. Every start then exited and advised `reset`, which would discard 10 allocations.

**Cause.** The file counted by itself.

**Fix.** It counts only while there is no state file and no mirror, which is how a leave ends. A start with a state removes it. A leave that was interrupted before the state was archived resumes from the log.

**Test.** `TestRestoredLeftMarkerDoesNotStopALaterState`.

**Cost.** None.
