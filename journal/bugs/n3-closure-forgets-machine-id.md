# N3: a closure erased the record of a shared machine ID

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** Two hosts of a lost site had one machine ID. After `recover`, the true report about the destroyed one reclaimed the cut-off survivor.

**Cause.** Shared IDs were computed from the open domains only.

**Fix.** They are computed from the closed domains' last epochs too, which every host keeps.

**Test.** `TestReportAboutAnInstallationOfAClosedDomainIsNoEvidence`.

**Cost.** A machine of a lost site that is reinstalled with its machine ID needs `ringlet reclaim` when it dies.
