# N255: a bad upgrade skipped its checks after the runtime directory was emptied

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** After `rm -rf /run/ringlet/*`, an upgrade with another `cidr` did not halt.

**Cause.** The running pod held its lock on a deleted file. The new pod created another, and acted as the node's only pod. It then took the old daemon's status for that of its own, and turned ready.

**Fix.** The agent treats a deleted lock file like a deleted directory: it stops the daemon, and takes the lock again. It also reads no status before its own daemon listens on the socket.

**Test.** `TestBadUpgradeHaltsAfterTheRuntimeDirectoryWasEmptied`, `TestPodIsNotReadyWhileAnotherDaemonAnswers`.

**Cost.** The daemon restarts once after such a deletion.
