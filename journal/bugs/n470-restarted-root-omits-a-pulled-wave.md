# N470: a restarted root did not announce a wave that it had pulled

**Found by.** The simulator, in 2 of 500,000 schedules on 40fa8bac: seeds 90211212 and 90230234.

**Symptom.** After a partition had healed, some hosts still lacked a record 30 s later. A host with a lazy link to an updated host pulled it after `LazyPullDelay`, one hop at a time. A host whose only link led to the root lacked it until the next change of the ring. Causal messages still carried their records, so no safety check failed.

**Cause.** A root that has neither started nor relayed a wave since its start uses its newest checkpoint as its head. It pulled a wave from a host of the other partition, and that wave included the root's whole ring. The checkpoint became the head and equalled the ring's digest, so `startWave` found nothing to send. The children had never been told of that head.

**Wrong guess.** The changes for mass joins were suspected first, because 2.5 million earlier schedules had passed. The faulty branch is older: 9bce0b70 has it too.

**Fix.** In that branch the root announces its head to each child whose link has named another. A child that lacks it pulls.

**Test.** `TestRestartedRootAnnouncesAPulledWaveToItsChild`.
