# N570: a burst of DELs made static starts fail

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** With syncs of 100 ms and 40 DELs per second, 12 and 11 of 14 static ADDs timed out beside their free address.

**Cause.** Each caller of `Releaser.ApplyPending` took a mutex, listed the spool again, and synced for the entries that had arrived meanwhile. So the queue served one caller per sync. Every static ADD waits there.

**Fix.** The callers that arrive during one pass share the next one.

**Test.** `TestConcurrentCallersShareOneSync`. In the tester's script, no start is refused, and the slowest DEL takes 0.44 s instead of 2 s.

**Cost.** None.
