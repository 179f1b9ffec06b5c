# N370: a new name or another allocation hid a sandbox from `recover`

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** The duplicate of [N360](n360-recovery-beside-a-sandbox.md) remained if the survivor was renamed, or had a new allocation on no interface.

**Cause.** The guard matched only names, and let such an allocation explain a sandbox.

**Fix.** It also matches machine IDs, and counts every sandbox whose namespace no allocation records. A machine with a new name and a new machine ID is another machine, and an inventory without its former name declares the former containers gone.

**Test.** `TestNeitherANewNameNorAnotherAllocationHidesASandboxFromARecovery`.

**Cost.** `recover` needs `--ignore-sandboxes` if such a host, or one with a copied machine ID, runs a sandbox whose allocation records no namespace.
