# N535: the daemon did not start on a read-only disk

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** The daemon exited with "read-only file system", so the host listed no allocation and counted as silent.

**Cause.** The inspection opened the state file for writing, and a failed removal of a temporary file ended the start.

**Fix.** Inspections open the file read-only, and that removal is only logged. If the filesystem also refuses a sync, the marker proves which frames are durable. The store then starts as a failed one, and recovers when the disk is writable.

**Test.** `TestStartOnAReadOnlyDiskYieldsTheState`, with and without a mirror.

**Cost.** None.
