# N202: a DEL was lost at a reboot between two releases

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** With the plugins of a80d4a5, or after a boot into its daemon, a DEL made while the daemon was down released nothing.

**Cause.** The fix of N17 moved the entries to a directory for each boot, which the older daemon does not read, and took an entry without an uptime for one from the start of the boot.

**Fix.** There is one directory again. An entry holds its boot, which the daemon publishes beside the link to that directory. An entry without a boot applies to every allocation that has had no request in this boot. The link appears only once the recovered entries are applied, so a restart before that recovers them again.

**Test.** `TestDeleteOfAnOlderPluginSurvivesAReboot` and `TestOlderDaemonFindsADurableEntry`.

**Cost.** N17 remains for an older plugin's entries.

**A related lead.** At cluster version 1 a restart can mark a running container as one of an earlier boot, and the fix of N116 then ignored its DEL. An allocation without a recorded namespace matches every DEL again, as on a80d4a5: `TestDeleteReleasesAnAllocationWithoutANamespace`.
