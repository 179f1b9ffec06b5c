# N484: a symbolic link on a missing disk gave the host a new identity

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** `data-dir` was a symbolic link on the data disk. At a boot without that disk, the host joined anew and overwrote its location record.

**Cause.** The recorded mount point was checked only if the path resolved as recorded. Without the disk, the link is gone too.

**Fix.** The recorded disk is missing whenever nothing is mounted at its mount point, wherever `data-dir` leads.

**Rejected.** Recording the configured path as well needs a new field, which existing records lack.

**Test.** `TestSymbolicLinkOnAMissingDiskTakesNoNewIdentity`, the scenario `TestOnlyTheLatestCopyServesAfterRandomMoves`, and the mutation `disk-of-another-path-is-not-awaited`.

**Cost.** While the recorded disk is missing, a start with another `data-dir` needs `adopt-state` or `reset --disk-lost`.
