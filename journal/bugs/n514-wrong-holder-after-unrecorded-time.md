# N514: the history named the wrong holder after an unrecorded period

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** While a host was rolled back to 4c224661, `web` released its address, `batch` had it, and `web` got it again. After the upgrade, `lookup --at` named `web` for the time of `batch`, without a gap.

**Cause.** An equal ID and address passed for the same allocation, as in [N513](n513-nobody-after-power-loss.md).

**Fix.** The identity of N513. An older daemon keeps or drops it, but never gives it to another allocation. The same mistake followed the restore of an old disk, so a state that no peer has confirmed now proves no continuity and no absence.

**Cost.** An allocation from 6a547762 has a gap at the restart that upgrades its host, and is listed twice, the second time without its pod's UID. After a reboot, free addresses have a gap until the state is confirmed.

**Test.** `TestUnrecordedTimeIsAGap`, `TestRestoredDiskProvesNothing`, `TestHistoryCrossesAnUpgradeAndARollback`.
