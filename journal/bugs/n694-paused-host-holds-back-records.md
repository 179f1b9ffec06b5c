# N694: a paused host holds back records until its links fail (open)

**Found by.** A model that [reviewed the changed tests](../review-of-changed-tests.md), in the simulator. Commit 8f89149b had raised the test's limit from 3 s to 9 s. It was not run on real daemons.

**Symptom.** Among 200 hosts, ten and the root of the gossip tree are paused. The others agree 5.9 to 6.8 s after the last write, in five seeds. Eleven paused hosts without the root cause 5.8 to 6.0 s. No address is lost or duplicated, and the promised 30 s hold, but routes are outdated for that time.

**Cause.** All records pass the root and return in waves, so a paused host stops its subtree. A backup parent bypasses it only if a neighbour has a later wave. None has one if the root is paused. By the code, a host also adopts none before its first wave, or while the fleet is busy.

**Why it is open.** No fix was attempted in this review. The earlier design had a timeout of the parent, which met the 3 s, and was [removed](../pull-coverage.md#limits-of-earlier-tests-that-did-not-return) because it added pulls under overload. A paused root would also need an election on a timeout, which cannot tell it from a slow one.

**Test.** `TestPausedHostsDelayRecordsLessThanTheirLinksTakeToFail` has the original workload and limit as an expected failure. It still requires agreement once the links have failed.
