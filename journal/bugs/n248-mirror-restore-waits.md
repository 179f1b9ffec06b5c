# N248: a cut-off host refuses for 5 s after a restore from its mirror (open)

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 answers at once.

**Symptom.** A cut-off host lost its data directory, and refused every start for 5 s after the restart. The error named a reboot that had not happened.

**Cause.** `verifyMirror` treats the state as after a quick reboot, because the runtime directory can be an old copy too.

**Fix.** Only the error and the runbook are corrected. Answering at once is the behaviour that gave N230's duplicate. The two histories leave the same files, and only a peer's answer tells them apart, so the host must wait for one as in K18.

**Test.** `TestIsolatedHostServesAtOnceAfterARestoreFromItsMirror` is the expected failure.

**Cost.** None beyond the wait.
