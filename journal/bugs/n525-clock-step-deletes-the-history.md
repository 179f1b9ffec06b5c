# N525: clocks that were 60 days ahead for 25 s deleted all copies

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** After the time server was corrected, allocations of a minute ago were gone for good.

**Cause.** Expiry trusted one reading of the wall clock.

**Fix.** A segment's age is the sum of the distances between the starts of the later segments, without any of over 25 hours. Limiting expiry by the monotonic clock was rejected, because a restart on the wrong clock would still delete everything.

**Cost.** After a downtime of over 25 hours, a host keeps its segments that much longer. A jump of under 25 hours still expires segments that much early.

**Test.** `TestOnlyRecordedTimeExpiresASegment`. `TestLimitsDeleteTheOldestSegmentsForGood` now stores a segment for each day, as a running daemon does, and checks the same limits.
