# N311: `adopt-state` took an old copy from under the mount point

**Found by.** A model that read the code. Another reproduced it on the executables.

**Symptom.** A state had been copied to a data disk, and the original stayed under the mount point. Both disks moved to another machine, and `adopt-state` ran before the mount. The host, which was cut off, reissued 10 of 10 later addresses.

**Cause.** Without the recorded disk, the command accepted any state that counted as moved, because a copy of that disk's files does. After a change of the machine, the old copy does too.

**Fix.** A state file's header holds the birth time of the marker beside which it was written, and so does the mount record. While the disk is missing, the command accepts only a state for which both agree.

**Rejected.** Accepting any copy that ends after the recorded sequence number: an old copy can have run for a while before the record existed.

**Tests.** `TestAdoptionBeforeTheMountRefusesTheCoveredCopy`, and the mutation `adoption-takes-covered-copy`. On the executables, the early command is refused, and a true copy is still adopted.

**Cost.** If an older release has replaced the disk since the record was written, the operator must delete the record first. A filesystem without birth times gets no check.
