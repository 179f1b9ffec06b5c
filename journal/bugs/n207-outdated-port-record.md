# N207: an ADD removed a running container's ports

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** A container restarted during a rollback. After the next upgrade, the next holder of its former address removed its mappings.

**Cause.** The older plugin left the record, and `portmap` finds rules by ID, not by address.

**Fix.** If the ID is attached with other addresses, only the record is removed.

**Test.** `TestOutdatedRecordRemovesNoPortOfARunningContainer`.

**Cost.** None.

**A related lead.** After a rollback of only the plugins, the daemon asked them every 5 s for a removal that they lack. It now logs that refusal and drops the record: `TestPortRemovalIsRepeatedUnlessThePluginLacksIt`.
