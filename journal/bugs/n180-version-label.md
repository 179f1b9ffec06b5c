# N180: a label with a version failed the import

**Found by.** A model that acted as a tester of the fix of N131, on real daemons.

**Symptom.** Cilium's label line `version=23.8.2.7` was taken for a row with a misplaced address.

**Cause.** The check matched an address anywhere in a cell.

**Fix.** Only a whole field counts.

**Test.** `TestLabelWithAVersionIsNoAddress`.

**Cost.** None.
