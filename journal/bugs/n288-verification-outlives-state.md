# N288: a start that was killed let the next one skip the verification

**Found by.** A model that read the code. Another reproduced it on the executables, with a `SIGKILL` that `strace` injected.

**Symptom.** After `adopt-state`, the daemon was killed just after it had opened the store. The next start allocated without a peer, although the state had been down for an hour. Without the kill it refused. The same held for a lost mirror, and for the state of a disk that was mounted late.

**Cause.** The daemon removed this boot's `verified-` file after `Open` had reported a state without a mirror. By then `Open` had created a mirror, so the next one reported an intact state.

**Fix.** The store removes the file before it takes a state that the mirror does not contain, and before an adoption.

**Test.** `TestStartThatEndsAfterOpeningTheStoreSkipsNoVerification`, and the mutation `confirmation-outlives-mirror`.

**Cost.** None.
