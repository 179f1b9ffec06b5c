# N93: a pause counted as a hung disk

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** After a pause of 2.3 s during a commit, queued starts got `storage_failed` on a healthy disk. CPU starvation did the same on tmpfs.

**Cause.** The duration of a disk operation was wall time.

**Fix.** The health monitor reads the operation's timer every 100 ms. A gap of over 300 ms between two readings is a time in which the process did not run, and does not count. Afterwards, 25 pauses caused no refusal in 2,650 starts.

**Test.** `TestPauseDuringACommitIsNoStall`.

**Cost.** A starved daemon notices a hung disk later. Requests still end at their deadlines.
