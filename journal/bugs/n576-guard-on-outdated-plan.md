# N576: `unreserve` skipped its guard on a host with an outdated plan

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A host had missed a `reserve`. `unreserve` or `reserve --static` there, just before its links returned, ended that reservation although a silent host had the address.

**Cause.** The guard judged the plan from the start of the command, in which the addresses were usable already. The planner then applied the change to the newest plan.

**Fix.** Before each proposal, the command compares the reservations that overlap its CIDR with those that its guard has judged, and starts again if they differ. A proposal applies only to the revision that it names, so the comparison is exact. The model `plan-commands` has the rule as `guard_matches_base`.

**Tests.** `TestGuardJudgesTheReservationsOnWhichItsChangeTakesEffect`, and the mutation `guard-judges-outdated-plan`.

**Cost.** A second inspection, in that case only.
