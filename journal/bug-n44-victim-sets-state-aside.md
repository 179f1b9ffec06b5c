# N44: a healthy recipient set its own state aside

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A restored donor moved an address that it had granted before. The recipient, which had rebooted long before, took the loss for proof of its own staleness and dropped all its allocations.

**Cause.** The watch for lost ranges began at a reboot and never ended.

**Fix.** It ends at the confirmation. After that a host gives up only the lost range, as one that has never rebooted does.

**Test.** `TestConfirmedHostKeepsItsStateWhenAnOldDiskTakesItsAddress`.

**Cost.** A restored host that was confirmed too early now also loses only the range, unless a record or an epoch names its own action.

## What remains

A recipient that learns of the loss before its confirmation still sets its state aside. It sees what a restored host sees: a disk that owns an address, and a newer record by other hosts. That host must not go on. `TestUnconfirmedHostKeepsItsStateWhenAnOldDiskTakesItsAddress` is an expected failure. Its cause is the donor's forgotten grant, K4.
