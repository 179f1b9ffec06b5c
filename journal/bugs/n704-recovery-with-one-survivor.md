# N704: `recover` stalls with one survivor if machines in repair run only in turn (open)

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Commit 6a547762 has it too.

**Symptom.** One host survived the loss of the only site. Two machines in repair ran in turn, three times each, as the workaround of N649 said. The command never finished, and the block stayed locked. With two survivors it finished, and so it did once both machines ran together.

**Cause.** The first machine that is confirmed joins the survivor's new domain, and becomes its second voter. Once it is off again, that domain has no quorum. The other machine is then never admitted, and only a member can acknowledge the closure.

**Why it is open.** No fix was tried. One would keep the survivor as the only voter until the recovery ends, which loses the new domain if that host fails. The manual now says to leave the first machine running.

**Test.** `TestRecoveryOfOneSurvivorFinishesAlthoughMachinesNeverRunTogether` is the expected failure, and also checks that the machines finish the recovery together.
