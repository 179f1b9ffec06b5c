# N469: the answers of a wave were relayed in a cycle

**Found by.** The campaign, on seed 90426597 at commit 40fa8bac, one of 500,000 schedules. It dates from the [echo wave](../unicast-rounds.md), which needs cluster version 5, and was not run on real daemons. Our first guess, the conversions to `protocol/query`, was wrong.

**Symptom.** Three hosts of an idle cluster forwarded one `answerBatch` to each other every 100 ms, for 30 minutes. Only a new epoch, a later wave or a restart would have ended it. No request was affected.

**Cause.** The coordinator a-0 polled a-1 and restarted, which erased its round and its wave. The poll arrived 17 s late. a-1 passed it to a-2, and a-2 to a-0, which joined its own wave. The parents then formed a cycle: a-1 to a-0 to a-2 to a-1. `waveRetention` should have ended the relaying, but only the poll of another wave checked it.

**Fix.** A host drops the batches of an expired wave. That bounds every cycle, whichever host has restarted.

**Not built.** Relaying each host's answer once would end a cycle after one pass. It needs a set of nodes for each wave, and a rule for empty batches.

**Test.** `TestRelayingEndsWhenTheParentsOfAWaveFormACycle` delays a poll across its coordinator's restart. Without the fix, it counts 598 batches in the second minute.

**Cost.** A cycle still lasts up to a minute: about 600 frames in that test. A host that awaits no neighbor forwards at once, so a cycle of only such hosts would be faster. An answer that reaches a relay after that minute is lost, like any other message.
