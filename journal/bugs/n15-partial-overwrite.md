# N15: a partly overwritten state file went unnoticed

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** An interrupted restore overwrote the first 4 KiB of `state.log`. The daemon acknowledged more allocations, and the reboot lost all 70.

**Cause.** A commit checked only the header of the preceding frame.

**Fix.** The writer keeps a running checksum of the file. It reads the whole file back when the change time differs from that after its own last write, after an inotify event, and before it closes.

**Limit.** Reading the file at every commit would cost as much as the sync. While the commit reads inotify's events, it misses only a write through an earlier descriptor that overlaps its own. Once another process has opened the file, it compares the change time. Before Linux 6.13, a foreign write within the same clock tick as the daemon's own is then found only by inotify, when that process closes the file, or at the daemon's exit.

**Test.** `TestOverwriteBeforeTheLastFrameIsRepaired`, `TestOverwriteThatKeepsTheChangeTimeIsRepaired`, the tests of `changes_test.go`, and the mutation `ignore-overwritten-file`.

**Cost.** Two more `stat` calls and three reads of an inotify descriptor for each commit, which [replace three reads of the change time](../busy-host.md#the-third-disk-request), and a read of the file from the page cache after each compaction or event.

**Why the rest stays.** If power fails between a foreign write and its repair, the only durable copy is damaged, and the state is set aside. A check at every commit would not close that window, because both can follow the last commit. `TestCommitRepairsAnOverwriteThatKeepsTheChangeTime` is the expected failure.
