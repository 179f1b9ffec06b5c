# N384: adopt-state undid a move after later allocations

**Found by.** A model that acted as a tester of the fix of [N299](n299-copy-at-previous-path.md).

**Symptom.** After a reboot, the daemon refused an earlier copy. A false `adopt-state` on it succeeded, and the cut-off host reissued 5 addresses.

**Cause.** The command did not read the directory that the copy's mark names.

**Fix.** It refuses if that directory holds the same state with a later sequence than at its adoption. If it is out of reach, the declaration decides (K31).

**Test.** `TestCopyAtThePreviousPathDoesNotOpenAfterAReboot`.

**Cost.** None.
