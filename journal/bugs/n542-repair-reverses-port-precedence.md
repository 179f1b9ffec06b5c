# N542: the repair gave a port back to an earlier container

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container took over a host port while the daemon restored the rules after a firewall flush. The earlier container then got the connections for good. Rarely, two ADDs during one periodic repair did the same.

**Cause.** `hostport.Repair` inserted the recorded rules at the head of the chain, before those of an ADD that had committed since its reads. It also took an ADD that had not yet written its record for the oldest.

**Fix.** The repair appends the rules, and does not move those whose record it has recovered in the same pass. A commit against the listing's generation ID was rejected, because other programs' commits could then prevent the repair.

**Test.** `TestRepairAfterAFlushKeepsTheRulesOfAnOverlappingAddFirst` runs both interleavings.

**Cost.** A rewrite now leaves rules without a usable record first instead of last. That matters only for a shared port, if the runtime directory is full or was just deleted, or until the scan removes a mapping to a released address.

## The repair overwrote the record of a concurrent ADD

**Found by.** A model that read the fix. A unit test then reproduced it.

**Symptom.** The repair read the records while an ADD had none, and wrote a recovered one after the ADD had written its own. A first ADD's record then had an older time, so the next flush gave its port to an earlier container. A repeated ADD with other ports lost its record, and with it its ports at a flush before the next repair.

**Fix.** An ADD renames its record into place. The recovery writes only a file that has no mapping, and undoes its write through the same descriptor, so it never changes an ADD's file.

**Rejected.** A lock between the two would let a paused daemon block ADD and DEL.

**Tests.** `TestRepairKeepsTheRecordOfAnOverlappingAdd` and `TestRecoveryCannotEmptyARecordThatAnAddHasWrittenSince`.

**Cost.** One rename on a tmpfs for each ADD with ports. An undone recovery leaves an empty record until its interface is gone.
