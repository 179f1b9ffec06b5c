# N706: `check` reported a record that was only slow as a differing ring

**Found by.** A model that compared the manual's pages. `check` allowed a record 3 s, but convergence may take 30 s, and a record takes 16 s at p99 among 16,000 loaded hosts. A second model reproduced it.

**Symptom.** Six real daemons had no fault. Two were behind links of 256 kbit/s, while the others claimed 25,000 scattered addresses in 12 s. Four checks exited with 1, on which the runbook stops an upgrade. The first ended 22 s after the first claim, so no record was 30 s old. The rings then converged. Other runs at 256 to 512 kbit/s passed, with very different delays.

**Cause.** Each proof of a disagreement ([K21](k21-check-misses-hosts.md)) showed only that a record had been in transit for 3 s.

**Fix.** The proofs now span 30 s. So that a healthy fleet does not wait for that, the comparison of a snapshot with its bounds repeats at doubling intervals, and each one clears the segments that agree. The bounds grow with that time, so they are split by segment into several messages. The rule for one unchanged hash is gone, because the bounds cover its case. No message has changed, so hosts of 6a547762 answer as before. A check that runs on such a host still allows 3 s.

**Alternative.** The checking host could push and pull the missing records. That would hide a host whose gossip has stopped.

**Cost.** A real difference takes 30 s to report, or 60 s while the ring changes, and delays the other findings of that check. A host that lags receives the bounds up to five times instead of once. In one of the 12 checks with the fix at 256 or 320 kbit/s, the exit code was 2. The fix was not measured on a large fleet.

**Tests.** `TestCheckPassesWhileEitherHostLagsByLessThanTheConvergenceTimeout`, `TestOneMissingRecordIsAFindingOnlyAfterTheConvergenceTimeout` and `TestCheckSplitsBoundsThatExceedOneMessage`. `TestCheckFindsALagOfEitherHostOnOneChangingRegister` required a finding for a lag of 5 s, which is this bug. It now has a lag of 32 s.
