# N721: the runbook ran `recover` on any host, but an unconfirmed one refuses it

**Found by.** The campaign, in 1 of 100,000 schedules (seed 970087597). It was not run on real daemons.

**Symptom.** A site lost all its voters. One survivor served, and two had rebooted after a long downtime and stayed unconfirmed. The cluster did not recover in 12 visits of the operator.

**Cause.** The runbook said to run the command on any running host, and the simulated operator drew one at random. It drew an unconfirmed host 12 times. Such a host refuses, because its disk may be an old copy.

**Fix.** The runbook names a host that is `serving`, and the simulated operator follows it. The daemon is unchanged. Schedules still run the command on any host during their faults.

**Test.** `TestRecoveryOnTheOnlyServingHostConfirmsTheOthers` replays the seed, which failed before.

**Cost.** None.
