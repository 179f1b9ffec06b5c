# N571: one failed start after a reboot lost the container's address

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** The first `podman start` after a boot failed on a slow sync. The second got another address.

**Cause.** The request recorded the current boot, and the DEL after the failure released the allocation. A release of the current boot gave no preference.

**Fix.** An allocation with the address of an earlier boot has the logged attribute `IsReturning`. Its release within 2 minutes of the container's first request in the boot keeps the preference.

**Alternatives.** Undoing the attributes after a failed sync misses each failure after the reply, as of a chained plugin or the OCI runtime. "Until a scan has found the address" needs no timeout, but the frequent scans after a boot also find the address of a start that fails a moment later. No runtime reports a successful start, so only the time remains. It decides a preference, never safety. Neither alternative was built.

**Tests.** `TestFailedStartsDoNotEndTheReturn` and `TestFailedReturnSurvivesARestart`.

**Cost.** One attribute, which earlier releases ignore. For those 2 minutes, each immediate restart waits up to 500 ms for a scan ([N611](n611-short-runs-prolong-the-return.md)). After a restart of the daemon, each replayed release with the attribute counts as a failed start.
