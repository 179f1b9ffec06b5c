# N720: the manual denied the history's gap for an allocation from just before a crash

**Found by.** A tester (a model), on real daemons, in 4 of 4 runs. Commit 6a547762 behaves the same.

**Symptom.** A daemon was killed 0.02 s after an allocation, or lost power up to 8 s after it. The allocation was kept, but `lookup --at` reported a gap until the restart. The manual said that an allocation which outlasts a restart has none. No answer was false.

**Cause.** The state log has no start time. The history writes it at least 100 ms later, without a sync, and copies it to a peer within about 13 s.

**Resolution.** The manual now states those times; the behaviour is unchanged. Without the record, nothing proves when the allocation began, so the gap is the right answer. A time in each log entry would close it, and is a change of format that was not tried.

**Test.** None.
