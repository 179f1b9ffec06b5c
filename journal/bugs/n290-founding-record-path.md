# N290: another spelling of `data-dir` allowed a second cluster

**Status.** The [founding token](../founding-token.md) has replaced this record.

**Found by.** A model that read the code. Another reproduced it on the executables.

**Symptom.** A founder that was cut off and had lost its data directory founded a second cluster, if `data-dir` now ended in a slash or named another directory.

**Cause.** The record of [K8](k8-second-init.md) counted only if its `data-dir` was the same string. That field distinguishes daemons that share a key file.

**Fix.** The record holds both directories, resolved, and counts if either matches. Two daemons can share neither.

**Test.** `TestFoundingRecordMatchesEitherDirectoryInAnySpelling`. The set-up of `TestAdoptStateRecoversAMovedDataDirectory` relied on the bug, and now deletes the record.

**Cost.** None.
