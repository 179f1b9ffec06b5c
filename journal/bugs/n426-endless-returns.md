# N426: an idle fleet moved space between two sites without end

**Found by.** A model that acted as a tester, on six real daemons, in 2 of 2 runs.

**Symptom.** Without any request, the sites made about two exports a second.

**Cause.** A fix of [K29](k29-pinned-seeds.md) let a site return fragments down to 80% of its target. A site that has begun to order continues up to 90%, so it ordered them again.

**Fix.** That part of the fix is undone: both limits are the same constant again.

**Test.** No test in the repository has this history. The tester's script did not show the bug with the 90% limit.

**Cost.** An idle ring can again exceed K29's limits.
