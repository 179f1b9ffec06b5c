# K21: `check` passed beside a clone or an unlisted host

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** `check` exited with 0 although a clone, or a host that had not joined, had a duplicate address.

**Cause.** As in [N31](n31-joining-host-skipped.md). A clone's answer was also dropped as a repetition of its original's.

**Fix.** Reports name the incarnation of their sender and of each neighbor. If a node has two, `audit/clones.go` asks it again. Both processes started before that question, so two answers prove that both run, and a restart cannot cause the finding. If only one answers, the host counts as unreached, and `check` exits with 2.

The first fix took that silence for an ended process. A later tester saw `check` pass in 5 of 5 runs beside a clone that had just connected. Waiting 10 s instead of 3 s did not help.

**Differing rings.** A difference used to count only if a segment's hash differed by the same amount in all three passes. So a host that merged no more records passed while the others kept changing those segments. A difference now also counts if either host's hash stays unchanged for five passes. With three passes, two slow records in a row gave a false finding (`TestCheckIgnoresTwoSlowRecordsInARow`). `audit/differences.go` has the argument.

**Two changing rings.** If both hashes and their difference keep changing, the hashes of a lasting difference look like those of a healthy fleet under load. Fetching each host's records would cost too much. So each host takes a snapshot of its ring in the third pass. After the fifth, the checking host floods the registers that it has changed meanwhile, with their first and last values. A snapshot must lie between the two, and equal the checking host's ring elsewhere; `audit/bounds.go` compares them. A host without its snapshot counts as unreached, and so do all the differing hosts if the blocks or over 32,768 ranges have changed. At first any reservation had that effect, which a tester saw in 20 of 20 checks (`TestCheckUnderLoadPassesDuringAReservation`). An added block moves the segments, so the earlier passes prove nothing about them. A check that then neither passes nor has a finding starts again, and takes twice as long (`TestCheckUnderLoadPassesWhileABlockIsAdded`). A daemon of an earlier release is judged by its hashes only.

`TestCheckIgnoresAnAddressThatMovesBetweenReports` had a record "in transit" that never arrived, which is this bug. The record now arrives after 2.9 s, which is still after the third pass.

**Test.** `TestCheckTellsACloneFromALinkToAnEndedProcess`, `TestCheckFindsARingDifferenceThatKeepsChanging`, `TestCheckFindsAHostThatMergesNoMoreRecords`, `TestCheckFindsRingsThatBothKeepDiverging`, `TestCheckFindsALagOfEitherHostOnOneChangingRegister` and the tests of N31.

**Cost.** `check` takes 3 s longer while a peer still has a link to a process that has ended without closing it, and exits with 2. It can take another 3 s while rings differ. During a burst it floods two records for each range that has changed in those 6 s, and each host keeps a copy-on-write snapshot for a minute.
