# N43: a clone displaced an original whose disk was full

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** The clone took the reachable original's identity, and both allocated the same addresses.

**Cause.** The original authenticates the clone's probe, cannot sync its log, and closes the connection. The clone took that for an endpoint without a daemon.

**Fix.** A daemon answers the probe of a rebooted member without waiting for its log. A first fix repeated the probe instead, and caused [N200](n200-full-disk-blocks-reboot.md).

**Test.** `TestCloneYieldsToAnOriginalWhoseDiskHasFailed`.

**Cost.** None.
