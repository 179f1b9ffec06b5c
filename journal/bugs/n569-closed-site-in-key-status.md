# N569: `key status` omitted the silent survivors of a closed site

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** While `recover` waited for a host in repair, `key status` exited with 0. After the rotation, every peer refused that host.

**Cause.** A poll of the fleet asks the members of the open domains. Each guard makes up for that with its own check, and the reports had none.

**Fix.** Every poll that serves no guard lists the unfenced members of the closed domains as unreached, unless they have reported. That covers `key status`, `cluster-version`, `map` and `check --connectivity`.

**Test.** `TestKeyStatusNamesTheSilentSurvivorOfAClosedSite`.

**Cost.** Until the recovery ends, the destroyed hosts of the lost site are listed too.
