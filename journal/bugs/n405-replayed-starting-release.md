# N405: a restart took a static address from another host

**Found by.** A model that acted as a tester, on real daemons. The fix of K11 had caused it.

**Symptom.** `ringlet release` freed a CNI allocation that was under 3 s old. The address became static on another host. The first host's daemon then restarted, claimed the address, and gave it to an ordinary start.

**Cause.** Such an address counts as configured for a short time, which began again at each replay. The log recorded a pass of the gate only for a release without a namespace ([N260](n260-restart-gates-old-releases.md)).

**Fix.** From cluster version 4, the log records every pass, and the time does not begin again after one. At every version, it does not begin again for an address that the host no longer owns.

A start after a crash now often logs a pass without any request. So a pass no longer counts as a change that outdates the copy of the state on a replaced disk.

**Tests.** Those in `replayedrelease_test.go`, and the tester's script.

**Cost.** One log entry of 6 bytes per release, without a sync of its own. If a conflict revokes the address of a starting container after its release, and the daemon restarts before the runtime configures it, only a later scan gates it again.
