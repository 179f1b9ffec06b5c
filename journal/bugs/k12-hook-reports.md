# K12: mistaken reports, and older daemons

**Found by.** Models that wrote and reviewed the code; the journal listed it.

**Symptom.** (1) A mistaken report counts if its host is cut off before the next sweep. (2) A daemon of cc51cfe acts on a report that is void. (3) Such a daemon counts as a confirmed witness while it is provisional.

**Cause.** (2) It does not read the hook record. (3) Its hello has no flag for that phase.

**Fix.** (2) The epoch that made a report void also listed the machine ID as shared, which cc51cfe obeys. That is deleted: cc51cfe is no peer any more, and 4c224661 reads the hook record. (3) A daemon below cluster version 3 is never a confirmed witness. (1) is open.

**Test.** `TestReportThatIsVoidMarksNoMachineIDAsShared` and `TestOlderDaemonIsNoConfirmedWitness`. `TestMistakenReportJustBeforeAnOutageIsNoEvidence` is an expected failure.

**Cost.** A rebooted host that reaches only daemons of cc51cfe waits as it does among rebooted peers.

## Why (1) has no fix

Let the hook run at times s and t, and let the host fall silent between them. In one history it is listed by mistake and then cut off. In the other it is destroyed and then listed. The hook says `exists` at s and destroyed at t in both, and every message is the same. The second history requires a reclaim. More frequent sweeps only shorten the interval, and a mistaken entry just after the cut is a false declaration in any case.
