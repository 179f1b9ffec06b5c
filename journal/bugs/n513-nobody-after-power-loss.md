# N513: after a power loss, the history denied a running container

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** A container restarted with its static address, and its host lost power 15 s later. For the rest of that allocation, `lookup --at` said that no container had the address, as a complete answer.

**Cause.** The host's own segment had lost its tail. The recorder gave the restored allocation the start of the earlier one with the same ID and address. The search then had two periods under one key, and preferred the peers' copy, in which it had ended.

**Fix.** The state log stores an identity with each allocation, and only an equal identity carries a start into the next segment. The search joins periods by identity, and an ended period no longer hides one of a later segment. That also repairs the answers from segments of 6a547762.

**Cost.** 10 bytes in an allocation's attributes, and an attributes entry for a start that had none. It shares the start's sync. See [the measurements](../history-proof.md#measured).

**Test.** `TestPowerLossHidesNoHolder`, `TestEndedPeriodHidesNoLaterOne`, `TestAllocationThatOutlastsARestartHasNoGap`.
