# N17: a restored spool entry freed a later allocation

A model acting as a tester found it. A backup was restored under a running daemon, and the next boot applied its DEL again.

**Cause.** An entry on disk said nothing about when it was written.

**Fix.** Each boot has its own directory of entries. An entry and a CNI allocation both record the machine's uptime. An entry from disk applies only to an allocation of the same boot that is not newer, so applying it again is harmless.

Pruning the directory at intervals was not chosen, because it leaves a window before a power loss.

**Test.** `TestDurableEntryReleasesOnlyAnEarlierAllocation`.

**Cost.** One more attribute, which older daemons ignore. Allocations of an older release or of cluster version 1 lack it, and keep the old exposure. A DEL for an allocation of an earlier boot that is still pending at a second reboot is left to collection.

**Later change.** The directories caused [N202](n202-delete-across-releases.md), so the boot is now part of the entry. An entry of an older release has no time, and cannot be told from a restored one. Expected failure: `TestRestoredEntryOfAnOlderPluginReleasesNothing`.

**Narrowed.** The daemon now discards each durable entry that has no pending entry, every 5 s and at its exit: `TestRunningDaemonDiscardsARestoredEntry`. That costs one listing of the directory each time.

**Why the rest stays.** It needs a reboot before the next such pass: a restore while the daemon is stopped, or a power loss within 5 s. An older entry holds only the ID and the namespace's inode and path, which a later attachment can repeat. The sequences DEL, ADD, restore and ADD, DEL (that of N202) can therefore leave equal file contents, and need opposite results. File times do not order them, because a restore need not keep them and the clock can step.

**Fixed.** Of those two results, a wrong release loses an allocation, and a missed one only delays the address's return. So an entry without a boot now releases only an allocation without an uptime. Only releases before 4c224661 write either, apart from a cluster of version 1, so no backup affects an allocation of a later plugin. If the plugin was rolled back that far between ADD and DEL, garbage collection frees the address. `TestRestoredEntryOfAnOlderPluginReleasesNothing` now passes, and `TestDeleteOfAnOlderPluginSurvivesAReboot` makes its ADD as the older plugin does.

**A failed attempt.** Discarding all such entries broke `TestDaemonOpensSavedDataDirectories`: the stored data of four releases holds one, which must still take effect.

**What remains.** An allocation of such an older plugin has no uptime, so a restored entry still releases it. Ignoring those entries is the failed attempt above. The expected failure is `TestRestoredEntryReleasesNoAllocationOfAnOlderPlugin`.
