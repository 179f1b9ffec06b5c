# K21: `check` passed beside a clone or an unlisted host (partly open)

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** `check` exited with 0 although a clone, or a host that had not joined, had a duplicate address.

**Cause.** As in [N31](bug-n31-joining-host-skipped.md). A clone's answer was also dropped as a repetition of its original's.

**Fix.** Reports name the incarnation of their sender and of each neighbor. If a node has two, `audit/clones.go` asks it again. Both processes started before that question, so two answers prove that both run, and a restart cannot cause the finding. If only one answers, the host counts as unreached, and `check` exits with 2.

The first fix took that silence for an ended process. A later tester saw `check` pass in 5 of 5 runs beside a clone that had just connected. Waiting 10 s instead of 3 s did not help.

**Alternatives.** **Open, and not attempted yet:** a ring difference counts only if a segment's hash differs by the same amount in all three passes. A host that stays behind in segments that all keep changing passes. No real fault is known to cause that while audit messages still arrive.

**Test.** `TestCheckTellsACloneFromALinkToAnEndedProcess` and the tests of N31. `TestCheckFindsARingDifferenceThatKeepsChanging` is the expected failure for the rest.

**Cost.** `check` takes 3 s longer while a peer still has a link to a process that has ended without closing it, and exits with 2.
