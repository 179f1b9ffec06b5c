# N299: an older copy at the previous path served beside a newer mirror

**Found by.** A model that acted as a tester. Commit a80d4a5 has it too.

**Symptom.** A data directory was copied, adopted and used. A restart with the previous `data-dir` served the older copy, and reissued 10 addresses while it was cut off.

**Cause.** A mirror of another path was only set aside, although it proved the copy outdated.

**Fix.** The daemon and `adopt-state` fail, and name the directory in which the state was continued.

**Test.** `TestCopyAtThePreviousPathDoesNotOpenBesideANewerMirror`, and the mutation `copy-at-previous-path-is-opened`.

**Cost.** None.

**Across an upgrade.** If only commit a80d4a5 had run at the new path, no file named that path, so the mirror could not be validated and was ignored. A tester's cut-off host then reissued 5 addresses. A mirror gets a frame only after its sync, so even an invalid one proves a copy outdated if it has the same state ID and a later sequence. The daemon and `adopt-state` now refuse that copy: `TestCopyAtThePreviousPathDoesNotOpenBesideAnOlderReleasesMirror`, and the mutation `older-releases-mirror-is-ignored`.

**After a reboot.** `adopt-state` now writes `adopted-copy` into the directory that the boot had used, and the daemon refuses that copy until it is adopted itself: `TestCopyAtThePreviousPathDoesNotOpenAfterAReboot`, `TestAdoptionAtAnotherPathCanBeUndone`, and the mutation `adoption-leaves-previous-copy-usable`. So undoing a move costs a second `adopt-state`.

**Why the rest stays.** The earlier copy gets no mark if an older release adopts, if that copy is out of reach, or if the runtime directory no longer names it. After a reboot, it and the runtime directory then equal those of a host that has never moved its state, which must serve while it is cut off. `TestUnmarkedCopyAtThePreviousPathDoesNotOpenAfterAReboot` is expected to fail.

**Ended by [the location record](../location-record.md).** It replaces `adopted-copy`, and needs no access to the earlier copy. Tests: `TestCopyThatWasOutOfReachAtTheAdoptionDoesNotOpen`, `TestFirstStartAfterAnUpgradeOutdatesEarlierCopies`, and the mutation `replaced-disk-is-opened`. A copy that only an older release has outdated is refused from the first start of this one.
