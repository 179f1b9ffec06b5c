# N127: `adopt-state` at a new path ignored a newer mirror

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** The data directory was copied just before the daemon stopped, and adopted at its new path. 10 allocations were lost and their addresses reissued.

**Cause.** The mirror could be read only for the path at which it was written, as in [N16](n16-symbolic-link.md).

**Fix.** That of N16. The refusal names the directory to move again.

**Test.** `TestAdoptStateAtAnotherPathRefusesACopyOlderThanTheMirror`.

**Cost.** None.
