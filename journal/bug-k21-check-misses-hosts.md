# K21: `check` passed beside a clone or an unlisted host (partly open)

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** `check` exited with 0 although a clone, or a host that had not joined, had a duplicate address.

**Cause.** As in [N31](bug-n31-joining-host-skipped.md). A clone's answer was also dropped as a repetition of its original's.

**Fix.** Reports name the incarnation of their sender and of each neighbor. If a node has two, `audit/clones.go` asks it again. Both processes started before that question, so two answers prove that both run, and a restart cannot cause the finding. If only one answers, the host counts as unreached, and `check` exits with 2.

The first fix took that silence for an ended process. A later tester saw `check` pass in 5 of 5 runs beside a clone that had just connected. Waiting 10 s instead of 3 s did not help.

**Differing rings.** A difference used to count only if a segment's hash differed by the same amount in all three passes. So a host that merged no more records passed while the others kept changing those segments. A difference now also counts if either host's hash stays unchanged for five passes. With three passes, two slow records in a row gave a false finding (`TestCheckIgnoresTwoSlowRecordsInARow`). `audit/differences.go` has the argument.

**Still open.** If both hashes and their difference keep changing, the hashes of a lasting difference look like those of a healthy fleet under load. Telling them apart needs the records themselves, for every segment of every host during a burst; that was not implemented. It takes a host that merges only some of a segment's records, and no real fault is known to cause that. `TestCheckFindsRingsThatBothKeepDiverging` is the expected failure.

**Test.** `TestCheckTellsACloneFromALinkToAnEndedProcess`, `TestCheckFindsARingDifferenceThatKeepsChanging`, `TestCheckFindsAHostThatMergesNoMoreRecords` and the tests of N31.

**Cost.** `check` takes 3 s longer while a peer still has a link to a process that has ended without closing it, and exits with 2. It can take another 3 s while rings differ.
