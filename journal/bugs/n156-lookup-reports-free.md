# N156: `lookup` called a used address free

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** `lookup` said `free` for the address of a running container that had no allocation.

**Cause.** The owner's report did not distinguish it from a free address.

**Fix.** The report marks it, and `lookup` has the state `configured`.

**Test.** `TestLookupReportsAnAddressThatOnlyAnInterfaceHas`.

**Cost.** A new value of `state`. An older owner still reports `free`.
