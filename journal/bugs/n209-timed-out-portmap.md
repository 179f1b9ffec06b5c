# N209: a timeout of `portmap` failed the next holder

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** While the xtables lock was held, a container without ports was refused the address of an ADD that had timed out.

**Cause.** The timeout left a record, whose removal timed out too.

**Fix.** `portmap` has no timeout any more. See [N201](n201-concurrent-published-ports.md).

**Test.** `TestSlowPortmapFailsNoStart`.

**Cost.** N175 is open again.
