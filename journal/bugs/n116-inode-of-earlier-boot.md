# N116: a DEL matched a namespace of an earlier boot

A model acting as a tester found it. After a reboot, the DEL that followed a refused ADD released the old allocation, because the new namespace had the same inode.

**Cause.** The comparison ignored the boot and the cookie.

**Fix.** A DEL for an existing namespace applies only to an allocation of this boot, with the same inode and cookie.

**Test.** `TestEntryDoesNotMatchANamespaceOfAnEarlierBoot`. The tester's script could not obtain its inode on a busy machine.

**Cost.** Spool entries have a second line, which older daemons ignore.
