# N649: `recover` stalls if machines in repair run one after another (partly open)

**Found by.** A tester (a model), on real daemons, in 2 of 2 runs. Commit 6a547762 does not have it.

**Symptom.** The only site was lost, and two machines had been in repair for an hour. Each ran for a minute, one after the other. `recover --force` never finished, and reported both as silent.

**Cause.** Since [N620](n620-refused-recover-confirms-a-snapshot.md), such a machine is confirmed only once all others have answered the same step or have acknowledged. An unconfirmed machine cannot acknowledge, so each waited for the other.

**Fix.** The baseline remembers unconfirmed answers, which are causal. The last machine is then confirmed at once, and the earlier ones when they run again. No two need to run together, [unless only one host has survived](n704-recovery-with-one-survivor.md). The command lists those machines under a reason of their own, and the manual says that they must run again.

**Why one run is not enough.** The first machine may be a snapshot whose lost grant only the second knows. Confirming it gives a duplicate, which is N620. Releasing without its acknowledgement gives its addresses to others, although it may be intact and have allocations. A release that keeps only that machine's ranges locked would avoid both, but changes the argument of [the closure](../../docs/internals/closure.md#why-it-is-safe), and was not built.

**Tests.** `TestRecoveryFinishesAlthoughUnconfirmedMachinesNeverRunTogether` and `TestEarlierAnswerOfAnUnconfirmedMachineExposesAnImage`. `TestRecoveryFinishesOnceEachMachineHasRunOnce` is the expected failure. In `model/identity/recover.pml`, answers already accumulated over any number of steps.

**Cost.** None.
