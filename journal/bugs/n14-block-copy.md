# N14: a block-level copy of the disk went unnoticed

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A copy replaced an idle disk. The daemon wrote its log to the old disk and renamed the marker on the new one. The reboot lost all 10 allocations.

**Cause.** A file's ID was its inode and birth time, which such a copy keeps.

**Fix.** The ID that a running store compares includes the device. The saved binding does not, because device numbers can change at a reboot.

**Test.** `TestBlockLevelCopyOfAnIdleDiskIsNoticed`, on a loop device.

**Cost.** None.
