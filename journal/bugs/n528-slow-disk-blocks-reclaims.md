# N528: one slow disk blocked every reclaim

**Found by.** A model that acted as a tester, on real daemons of commit 6a547762.

**Symptom.** A host whose syncs took 0.4 s stayed suspended, blocked the reclaim of every later death in its site, and caused rounds without end.

**Cause.** Its answer waited for several syncs, and missed the 1.2 s of a poll whose other members were fast. An answer whose sync took over 1.5 s was dropped.

**Fix.** The voters remember a member that was re-admitted or has answered late, and a poll waits for it while any host has a link to it. A reply's sync is repeated after a timeout.

**Test.** `TestSlowHostReturnsToActiveAndBlocksNoReclaim` and `TestAnswerOutlastsASyncThatTimesOut`.

**Cost.** See [the design](../presence-checks.md#cost), which also lists the failed attempts.

**Limit.** On real daemons the reclaim finishes with device flushes of 0.4 s and 1.3 s. It does not at 2.5 s, where one fsync of a growing file on ext4 took 8.6 s. No link outlasts such a wait, so the host is not connected, and reports `storage failed`. It blocks the reclaim as any host with a failed disk does, and was not fenced. The simulator's 2.5 s are those of a whole sync.
