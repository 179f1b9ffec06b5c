# N273: a joiner that had been replaced blocked a reclaim

**Found by.** A model that acted as a tester of the fix of [N219](n219-joining-successor.md), on real daemons. That fix caused it.

**Symptom.** A machine was reinstalled, did not join, and was reinstalled again. `reclaim --destroyed` of its first identity was refused for good, although the machine was a member and answered.

**Cause.** Every host had saved the first joiner. Only those that had a link to the second before its row replaced that entry.

**Fix.** The guard ignores a joiner at whose endpoint a member has answered the inspection.

**Test.** `TestReclaimIgnoresAJoinerThatAMemberHasReplaced`.

**Cost.** None.
