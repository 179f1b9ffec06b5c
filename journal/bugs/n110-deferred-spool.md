# N110: a restart applied an old DEL to a running container

A model acting as a tester found it. The runtime directory was full at boot, and a later restart released the container's new allocation.

**Cause.** Entries on disk were first copied to the runtime directory. After that had failed, the next start counted as a reboot.

**Fix.** They are applied directly, under the rule of [N17](n17-restored-spool.md).

**Test.** `TestDurableEntryNeedsNoRuntimeDirectory`.

**Cost.** None.
