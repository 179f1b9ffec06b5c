# N32: guards used an outdated member list

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** `import --finish` and `check`, started just before a heal, exited with 0 although a member that had joined during the split was down.

**Cause.** The poll listed its targets once, at its start.

**Fix.** The mechanism of [N31](n31-joining-host-skipped.md). The poll lists the members again before it ends. Audit messages are not causal, so each report also carries its sender's epoch numbers, and the owners that have no row yet. The poll waits for those epochs, and lists the sender as unanswered if they do not arrive in about 6 s.

**Alternatives.** Causal reports were not built, because `check` must work while rings differ. Nor was a full member list in each report: about 16 kB from each of 1,800 hosts.

**Test.** `TestFinishImportWaitsForAMemberThatAHealReveals`, `TestCheckWaitsForTheEpochsOfEveryReport` and `TestCheckNamesAnOwnerThatOnlyAnotherHostKnows`.

**Cost.** A command that overlaps a new epoch can take 0.75 s longer, and one that learns of a silent member 3 s longer.
