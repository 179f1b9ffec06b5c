# N260: a restart beside a paused guest gated addresses that had long been free

**Found by.** A model that acted as a tester, with QEMU. The fix of K13 had caused it.

**Symptom.** After a restart, every address that the API had released since the last snapshot stayed gated until the guest resumed. The host claimed some back from its peers, `check` failed, and starts were refused.

**Cause.** The log recorded a release, but not that its address had passed the gate. So each replayed release was a candidate of the paused guest.

**Fix.** From cluster version 4, the log records the pass of a release without a namespace. A second release entry would have needed no new version, but raises the change count, so that an old data directory could catch up with its peers' record by restarting.

**Test.** `TestReplayKeepsOnlyAReleaseThatHasNotPassedTheGateUnseen`.

**Cost.** One log entry of 6 bytes per such release, which no request waits for. A release from before the raise to version 4 counts as passed, since an upgrade would otherwise cause this bug. So a restart ends its protection by a paused guest, which earlier releases never had (N256).

**Second fix.** A crash lost the passes since the last sync, which on an idle host could be old. A scan that logs a pass now starts a sync in the background (`TestCrashKeepsTheRecordThatAReleaseHasPassedTheGate`). A request that arrives during that sync waits for it, as for any other.

A crash during that sync leaves the same disk as one just before the scan, when the guest may really have the address. So the restart must keep it gated in both cases.
