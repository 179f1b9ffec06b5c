# N367: an inventory could not list a host whose name starts with `#`

**Found by.** A model that acted as a tester, as a lead from reading the code. It was not run on real daemons.

**Symptom.** `recover` would take such a machine for destroyed while it was silent, and wait for a correction of the inventory while it ran.

**Cause.** The daemon accepted the name, and an inventory's lines that start with `#` are comments.

**Fix.** The daemon refuses that name.

**Test.** `TestNameThatAnInventoryWouldIgnoreIsRefused`.

**Cost.** A host with such a name must be renamed at the upgrade.
