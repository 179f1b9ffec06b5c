# N308: a blocklist of many rules delayed the repair of masquerading

**Found by.** A model that acted as a tester. It was a gap in the fix of [N272](n272-blocklist-delays-repair.md).

**Symptom.** With a dropping policy and 50,000 rules, masquerading returned about 20 s after a flush.

**Cause.** Each repair first evaluated the policy, and the next repair waited 20 times as long as both had taken.

**Fix.** The evaluation has its own goroutine and its own spacing, so no size of ruleset delays a repair. Repairs are at most 1 s apart, since their duration can also be a wait for another program's transaction.

**Test.** `TestLargeRulesetDoesNotPostponeTheNextRepair`.

**Cost.** Beside a program that changes its rules continuously, a repair that takes over 50 ms now uses more than 5% of a core.
