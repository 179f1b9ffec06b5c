# N454: `init` of a large fleet with many seeds never ended

**Found by.** Reading the path of a first state of 1.6 MB, before the first run with 16,000 founders and 24 seeds.

**Symptom.** `init` fails with "not all of the seeds have voted", at every retry. No cluster is founded, and nothing is lost.

**Cause.** The proposal went to all seeds at once. In a large fleet the founders' answers take longer than a reverse path lasts, so each proposal waits for a dial. The overlay keeps 8 MiB of such messages, and dropped all but five. The quorum is every seed.

**Fix.** At most 6 MiB of proposals are unanswered, and each acceptance sends the next and restarts the timeout. A fleet of 1,800 still sends all at once. A larger queue was rejected: the host would hold 24 copies, and a relay's link fails at 16 MiB.

**Test.** `TestLargeFirstStateReachesManySeedsInOneAttempt`, which fails with that message without the fix.
