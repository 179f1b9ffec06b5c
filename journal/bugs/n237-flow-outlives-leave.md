# N237: a flow outlived its host's leave

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** A host left 2 s after the DEL of a container with a published UDP port. In 4 of 8 runs, the address's next holder on another host received the old container's datagrams.

**Cause.** The daemon checks every 0.1 s for flows to delete, and could exit before the next check.

**Fix.** After a leave, the daemon deletes the flows of all released addresses before it exits. None of 8 runs then showed the bug.

**Test.** `TestFlowsEndWhenTheHostLeaves`. Without the fix, its failure depends on the exit coming before the next check.

**Cost.** That exit takes up to 1 s longer. The flows remain if the deletion takes longer, which is logged, or if the daemon is killed first.
