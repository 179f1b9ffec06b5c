# N313: a release was refused after a pause, and took effect

**Found by.** A model that acted as a tester. Another reproduced it on the executables.

**Symptom.** With 25 pauses of 2.2 s, 41 of 1,000 `DELETE` requests got `not_ready`. All 41 had released their address.

**Cause.** The deadline of the sync passed during the pause. Only an allocation got its remaining time afterwards.

**Fix.** A release waits again for the time that it had left. The same script then gave 1,000 replies of 204.

A daemon that runs, but is short of CPU time, can still miss the deadline. It cannot withdraw a release that may be on the disk, and must not confirm one that may not be. So that error and the API reference say that the release may take effect, as they do for `storage_failed`.

**Test.** `TestAReleaseAfterAPauseGetsTheRemainingTimeOnce`.

**Cost.** If the disk hangs too, the refusal comes later by the length of the pause, as for an allocation.
