# N283: an unreachable ACCEPT ended the notice of a dropping policy

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The operator appended the rule to `DOCKER-USER`, after Docker's `RETURN`. The traffic was still dropped, but `status` knew of no problem.

**Cause.** The evaluation skipped each rule that returns or drops, and continued with the next.

**Fix.** Partial. A chain ends at its first unconditional `return`.

**Still open.** A rule that drops, or returns under a condition, is still skipped. The evaluation takes every iptables match of a connection state as met, so obeying such rules would report the usual drop of invalid packets. That was not attempted. The expected failure is `TestAcceptAfterAMatchingDropCausesANotice`.

**Test.** `TestAcceptAfterAnUnconditionalReturnCausesANotice`.

**Cost.** None.
