# N706: `check` reported a record that was only slow as a differing ring

**Found by.** A model that compared the manual's pages. `check` allowed a record 3 s, but convergence may take 30 s, and a record takes 16 s at p99 among 16,000 loaded hosts. A second model reproduced it.

**Symptom.** Six real daemons had no fault. Two were behind links of 256 or 320 kbit/s, while the others claimed about 24,000 scattered addresses in 12 s. Of 24 checks, 16 named a differing ring and exited with 1, on which the runbook stops an upgrade. The rings agreed at most 21 s after the last claim.

**Cause.** Each proof of a disagreement ([K21](k21-check-misses-hosts.md)) showed only that a record had been in transit for 3 s.

**Fix.** The first five passes are as before, but can only clear a host. `check` then keeps comparing the hashes of the others. A constant difference is a finding after 30 s. Any other is decided by a second snapshot, whose bounds are 30 s older and newer. Those bounds are larger, so they are split by segment into several messages. No message has changed, so hosts of 6a547762 answer as before. A check that runs on such a host still allows 3 s.

Each run below has four overlapping checks, links of 192 kbit/s, and up to 1,200 claims a second for 12 s, on busy cores.

| Build | Runs | Checks that exit with 0; 1; 2 | Agreement after the last claim | Sent to a slow host |
|---|---|---|---|---|
| Before | 6 | 14; 10; 0 | 5 to 45 s | 0.5 to 1.4 MB |
| After | 8 | 29; 0; 3 | 7 to 46 s | 0.4 to 1.4 MB |

**Failed attempts.** The first version compared bounds at doubling intervals. The second did so twice, but first also for the hosts whose hashes already showed a slow record, and then one pass earlier than before. Bounds are large, and a poll repeats them until it has its answer. So they filled the slow links: the rings agreed after up to 55 s, and up to half of the checks exited with 2. The first comparison, which is unchanged, still does that in some runs.

**Alternative.** The checking host could push and pull the missing records. That would hide a host whose gossip has stopped.

**Cost.** A real difference takes 30 s to report, or 60 s while the ring changes, and delays the other findings of that check. A busy fleet in which records take over 3 s can need those 60 s to pass. A longer check more often finds a host behind a full link silent. The fix was not measured on a large fleet.

**Tests.** `TestCheckPassesWhileEitherHostLagsByLessThanTheConvergenceTimeout`, `TestOneMissingRecordIsAFindingOnlyAfterTheConvergenceTimeout` and `TestCheckSplitsBoundsThatExceedOneMessage`. `TestCheckFindsALagOfEitherHostOnOneChangingRegister` required a finding for a lag of 5 s, which is this bug. It now has a lag of 32 s.
