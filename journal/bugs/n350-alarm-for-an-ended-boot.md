# N350: a snapshot that never served raised a conflict alarm

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** After the reclaim of its old identity, `check` failed for each allocation of the image, although none had a container.

**Cause.** The list of abandoned allocations included those of earlier boots.

**Fix.** A state that may not allocate yet omits them. An allocation without a recorded boot is still listed.

**Test.** `TestImageOfAnEarlierBootThatNeverServedReportsNoConflict`, and the tester's script.

**Cost.** None.
