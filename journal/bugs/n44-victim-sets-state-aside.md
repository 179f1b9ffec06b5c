# N44: a healthy recipient set its own state aside

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A restored donor moved an address that it had granted before. The recipient, which had rebooted long before, took the loss for proof of its own staleness and dropped all its allocations.

**Cause.** The watch for lost ranges began at a reboot and never ended.

**Fix.** It ends at the confirmation. After that a host gives up only the lost range, as one that has never rebooted does.

**Test.** `TestConfirmedHostKeepsItsStateWhenAnOldDiskTakesItsAddress`.

**Cost.** A restored host that was confirmed too early now also loses only the range, unless a record or an epoch names its own action.

## A recipient that has rebooted

A recipient that learned of the loss before its confirmation still lost its allocations. It sees what a restored host sees: a disk that owns an address, and a newer record by other hosts. That host must not go on, because it may have forgotten allocations too.

**Fix.** The loss now counts only at the confirmation, if no count, record or epoch has proved the state stale by then. The host takes a new identity, which inherits the allocations: `TestUnconfirmedHostKeepsItsAllocationsWhenAnOldDiskTakesItsAddress`.

**Failed attempt.** Passing on every allocation made a real image hold an address that it had released, and that another container had by then. An earlier boot's allocation of a lost address is now omitted.

**What remains.** Repeated requests are refused until the old identity is reclaimed, as in K7. Dropping only the range would need a proof that the disk is current, which [a boot round](../boot-round.md) was meant to give. The cause is the donor's forgotten grant, K4.

**Expected failure.** `TestHostAnswersARepeatedRequestAfterAnOldDiskHasTakenAnotherAddress` shows what remains.
