# N201: concurrent starts with a published port failed

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** Of 110 ADDs at once on 4 cores, 31 to 78 failed. On a80d4a5 all succeeded, in 3 to 4 s.

**Cause.** The fix of N175 killed `portmap` at the deadline, also when it only shared the processors and the lock with other starts.

**Fix.** That fix is undone, because a refused start is worse than a late one.

**Test.** `TestSlowPortmapFailsNoStart`.

**Cost.** N175 is open again.
