# N481: a mount record of commit 4c224661 revived an earlier copy

**Found by.** A model that acted as a tester, on the executables of commit 6a547762.

**Symptom.** An upgraded host moved its state to another path, allocated there, and booted with the previous `data-dir`. It ran the earlier copy, and reissued 3 addresses.

**Cause.** A side file of the older release took precedence over the location record whenever the two differed, on the premise that only a rollback could have written it. But a move removes the side files along the new path only.

**Fix.** A side file counts only while the host has no location record.

**Rejected.** Removing the files along the previous path fails if that disk is gone. Deleting the import would leave the first boot after an upgrade from 4c224661 without a guard.

**Test.** `TestMountRecordOfAPreviousPathDoesNotOverrideTheLocationRecord`, and the mutation `mount-record-overrides-location-record`.

**Cost.** A move that 4c224661 makes after a rollback no longer outdates the recorded copy until this release has run on the new one. That release is no longer a rollback target.
