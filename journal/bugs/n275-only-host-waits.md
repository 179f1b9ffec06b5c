# N275: the only host of a cluster blamed its load for a full block

**Found by.** `TestFullBlockSuggestsAddingOne`, which failed twice on an overloaded machine.

**Symptom.** A refusal said that the event loop was late, and not that the block was full.

**Cause.** After a timer that is 20 ms late, a request waits for peers until 50 ms before its deadline. A second delay then ends it before the event loop has named the cause. The only host has no peer to wait for.

**Fix.** That host waits longer only for a scan.

**Test.** `TestOnlyHostWaitsNoLongerAfterALateTimer`.

**Cost.** None.
