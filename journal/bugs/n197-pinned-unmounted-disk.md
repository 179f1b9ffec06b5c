# N197: the daemon kept a failed filesystem open

**Found by.** A model acting as a tester of the storage fixes. It is a regression of commit 3af4f81.

**How it showed.** A filesystem shut down, was unmounted lazily, and was mounted again. Every change still failed 20 s later.

**Cause.** The directory lock and the state file stayed open, so the kernel reused the failed superblock.

**Fix.** Once the store sees the unmount, it closes the lock, and also the state file if a sync of it fails.

**Rejected.** Always closing the file would leave a working disk unmarked when a spare replaces it.

**Test.** `TestNoDescriptorStaysOnAFailedUnmountedDisk`. A related lead was real too: without the disk and the mirror, `adopt-state` created an empty state and reported success. It now needs a copy (`TestAdoptStateWithoutTheDiskAndTheMirrorNeedsACopy`).

**Cost.** One sync for each retry while the disk is unmounted.
