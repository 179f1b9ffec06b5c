# N359: a pause used up the listening time of `init`

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** A reinstalled seed was paused for 8 s during `init`, and founded a second cluster beside reachable members.

**Cause.** As in [N354](n354-stall-counts-as-a-cut.md).

**Fix.** The listening time runs on the same kind of clock. It omits only pauses, because a member's contact is noticed without a sync.

**Test.** `TestPausedInitFoundsNoSecondCluster`, the mutation `pause-counts-as-listening`, and the tester's script.

**Cost.** After a pause, `init` listens for up to 10 s.
