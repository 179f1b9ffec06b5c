# N621: a refused snapshot forgot the refusal in a power loss

**Found by.** A model that tested the fix of [N610](n610-refusal-forgotten.md) on real daemons.

**Symptom.** A recent snapshot was refused, lost power 1 s later, and booted cut off. It then allocated a duplicate, as in K2.

**Cause.** The file `long-downtime` was written without a sync.

**Fix.** It is written like the other durable files of the data directory.

**Cost.** Two syncs in a boot after a long downtime, or after a refusal. A power loss during them still loses the file.

**Test.** `TestLongDowntimeIsSynced`.
