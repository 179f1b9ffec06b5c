# N17: a restored spool entry freed a later allocation

A model acting as a tester found it. A backup was restored under a running daemon, and the next boot applied its DEL again.

**Cause.** An entry on disk said nothing about when it was written.

**Fix.** Each boot has its own directory of entries. An entry and a CNI allocation both record the machine's uptime. An entry from disk applies only to an allocation of the same boot that is not newer, so applying it again is harmless.

Pruning the directory at intervals was not chosen, because it leaves a window before a power loss.

**Test.** `TestDurableEntryReleasesOnlyAnEarlierAllocation`.

**Cost.** One more attribute, which older daemons ignore. Allocations of an older release or of cluster version 1 lack it, and keep the old exposure. A DEL for an allocation of an earlier boot that is still pending at a second reboot is left to collection.

**Later change.** The directories caused [N202](bug-n202-delete-across-releases.md), so the boot is now part of the entry. An entry of an older release has no time, and cannot be told from a restored one. Expected failure: `TestRestoredEntryOfAnOlderPluginReleasesNothing`.
