# N677: a depot that could not acknowledge kept machines in repair unconfirmed

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Commit 6a547762 does not have it.

**Symptom.** A site was lost beside a depot of one host. The depot had borrowed one destroyed voter, and one that was in repair. Two machines in repair ran in turn during `recover`, and neither was ever confirmed.

**Cause.** A cycle. Since [N649](n649-machines-in-repair-stall-recovery.md), the proof counted earlier answers only if they acknowledged the closures or were unconfirmed. The depot's were neither: its acknowledgement needs a round, which needs the voter, which needs the proof. Until [N638](n638-depot-joiner-confirms-a-snapshot.md), the depot and that voter confirmed each other.

**Fix.** The proof counts every answer since the baseline's reading (`hasSilentMachine`). It needs only each machine's records, and every answer is causal. `model/identity/recover.pml` has that rule already, so the code was stricter than the model. The release still needs every acknowledgement.

**Failed attempt.** The test first expected the command to end once the voter had run again. But with one voter rebooted and one destroyed, the command then closes the depot's domain too, and the other machine must run again to acknowledge that closure. The output names it.

**Tests.** `TestAnswerOfAHostThatCannotAcknowledgeCountsForTheProof`, and the mutation `baseline-proves-a-silent-machine`.

**Cost.** None.
