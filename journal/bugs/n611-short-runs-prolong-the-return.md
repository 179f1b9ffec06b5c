# N611: after one boot, every quick restart of a short-lived container waited for a scan

**Found by.** A model that tested the fix of N571 on real daemons.

**Symptom.** A named container that ran for under 2 minutes always got the address that it had just released, after 31 to 73 ms instead of 5 to 20.

**Cause.** The 2 minutes counted from the latest request, so each run renewed them.

**Fix.** They count from the container's first request in the boot, which each allocation passes to the next.

**Cost.** Starts that keep failing for over 2 minutes end the preference. The time is not logged, so a restart of the daemon grants another 2 minutes.

**Test.** `TestShortRunsDoNotProlongTheReturn`.
