# N392: a power loss made a host count as a possible clone

**Found by.** A model that acted as a tester, on real daemons and ext4. The wait for a first grant (K7) made it harmful.

**Symptom.** A host lost power soon after its daemon had started. For 5 s after its reboot, its starts waited, and its peers got `no_space` beside its free addresses.

**Cause.** Each start rewrites `last-alive` without a sync, so the file came back as zeros. They counted as a previous endpoint. A real clone would also have probed them instead of its original.

**Fix.** Content that is no endpoint counts as a missing file's, so the member table decides.

**Alternative.** A sync would not help with the files that an older release has written.

**Test.** `TestLastAliveThatAPowerLossHasZeroedNamesNoEndpoint`. The tester's script passes too.

**Cost.** None.
