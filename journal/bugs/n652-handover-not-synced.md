# N652: a power failure after `leave` lost the departed host's history

**Found by.** A model that acted as a tester, on real daemons, in 5 of 5 runs. Commit 6a547762 has it too.

**Symptom.** `leave` succeeded, and the hosts that took its records lost power before the kernel's writeback. Searches then reported a gap for the departed host.

**Cause.** History files were never synced, so a recipient confirmed a handover from the page cache. A former holder likewise deleted its copy once the new holders had theirs in memory.

**Fix.** A host drops a segment only after the recipient has synced it. The sync is a request of its own, after the copy is complete. Syncing each part was rejected: a backlog would add 16 syncs a second to the recipient's disk, and a recipient with slow syncs would get no data at all.

**Test.** `TestHandoverOutlastsAPowerFailure` fails without either half of the fix. The tester's script passes.

**Cost.** One more round trip and one concurrent batch of syncs for each 256 segments that a host drops. A recipient of commit 6a547762 ignores the request to sync. Ordinary copies are still not synced.
