# N2: recover showed a namesake's identity

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** The output had a destroyed replacement's identity beside a silent survivor's name, and advised listing it. Doing so reissued 10 addresses.

**Cause.** The identity came from the last row with that name.

**Fix.** A silent name is shown without an identity. Showing it only for a name with a single row was rejected: a survivor that joined behind the split has no row, so the single row can be the namesake's.

**Test.** `TestSilentNameIsShownWithoutAnIdentity`.

**Cost.** The operator takes the identity from the machine's own `status`, or finds it by machine ID.
