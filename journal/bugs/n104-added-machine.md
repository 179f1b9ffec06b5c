# N104: recover waited again for a machine that joined during the run

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A machine joined, answered for 20 s and went into repair. The command timed out on it.

**Cause.** Added lines were compared only with the answers of the last step.

**Fix.** The baseline remembers which added lines have acknowledged.

**Test.** `TestBaselineRemembersAnAddedMachine`.

**Cost.** None.
