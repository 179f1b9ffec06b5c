# N299: an older copy at the previous path served beside a newer mirror

**Found by.** A model that acted as a tester. Commit a80d4a5 has it too.

**Symptom.** A data directory was copied, adopted and used. A restart with the previous `data-dir` served the older copy, and reissued 10 addresses while it was cut off.

**Cause.** A mirror of another path was only set aside, although it proved the copy outdated.

**Fix.** The daemon and `adopt-state` fail, and name the directory in which the state was continued. After a reboot only peers can detect such a copy, whose use breaks the declaration of `adopt-state`.

**Test.** `TestCopyAtThePreviousPathDoesNotOpenBesideANewerMirror`, and the mutation `copy-at-previous-path-is-opened`.

**Cost.** None.

**Still open.** If only commit a80d4a5 has run at the new path, no file names that path, so the mirror cannot be validated and is ignored. A tester's cut-off host then reissued 5 addresses. Trusting such a mirror as evidence was not tried. `TestCopyAtThePreviousPathDoesNotOpenBesideAnOlderReleasesMirror` is expected to fail.
