# N123: the daemon exited when it lost its runtime directory on a full disk

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** The runtime directory was deleted while changes failed with `storage_failed`. The daemon exited with 1.

**Cause.** Restoring the directory reopens the store, and the failed last flush counted as fatal. A change of the host's address had the same mistake.

**Fix.** That flush holds nothing acknowledged, so its error is only logged. If the disk may not hold exactly the acknowledged state, the daemon recreates only its socket, and the rest once the disk works.

**Test.** `TestRuntimeDirectoryIsRestoredWhileTheDiskIsFull`.

**Cost.** A release that got `storage_failed` before the reopening must be repeated.
