# N283: an unreachable ACCEPT ended the notice of a dropping policy

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The operator appended the rule to `DOCKER-USER`, after Docker's `RETURN`. The traffic was still dropped, but `status` knew of no problem.

**Cause.** The evaluation skipped each rule that returns or drops, and continued with the next.

**Fix.** The first fix ended a chain at an unconditional `return`. The evaluation now obeys `drop`, `reject`, `return` and `goto`. For that it decodes the connection states of iptables, which it had taken as always met. If the packet does not reach the end of the chain, the notice's commands insert their rules instead of appending them.

A rule that drops counts only if it applies to every sampled address of the block. Operators block single containers on purpose, and a notice raises an alert. For the same reason a drop under an unknown condition, such as a blocklist in an ipset, causes no notice.

**Tests.** `TestAcceptAfterAnUnconditionalReturnCausesANotice`, `TestAcceptAfterAMatchingDropCausesANotice`, and those in `verdict_test.go`, which also run each notice's commands.

**Cost.** None was measurable: 20,000 rules that drop took 0.67 to 0.70 s, and 0.68 to 0.80 s before.
