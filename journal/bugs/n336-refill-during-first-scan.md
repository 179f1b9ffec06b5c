# N336: a restarted host collected free space during a slow first scan

**Found by.** A model that acted as a tester of the fix of [N323](n323-replayed-releases-listed.md), on real daemons. The simulator shows it on 357b19e too.

**Symptom.** An idle host owned up to 238 of 256 addresses after its restart. If it was then cut off, its peers refused starts.

**Cause.** Every release in the log is gated until the first scan ends. A grant of such addresses left the host without a free one, so it ordered more.

**Fix.** Until that scan ends, the gated addresses count toward the host's low watermark. It allocates nothing before then.

**Test.** `TestIdleHostCollectsNoSpaceDuringASlowFirstScan`.

**Cost.** If that scan finds those addresses in use, the host orders its reserve only at its next update or request.
