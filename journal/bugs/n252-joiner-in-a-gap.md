# N252: a host that was admitted under a gap was never reclaimed

**Found by.** A model that acted as a tester of the fix of [N218](n218-reboot-stops-reclaim.md), on real daemons. That fix caused it.

**Symptom.** A host joined while one of three voters was destroyed and another rebooted. When it was later declared destroyed, `reclaim` reported a missing quorum. Its row vanished, but its addresses stayed with it, and `check` exited with 2 until `recover`.

**Cause.** An absent identity of a gap's epoch is not retired, because its admission may be lost. N218's fix began to remove rows during a gap, so such an identity could also be absent because it had retired.

**Fix.** A gap lists the identities of its epoch whose rows were removed. They are retired.

**Rejected.** Keeping their rows until the gap closes needs no new field, but would also block every host that is linked with them.

**Test.** `TestHostThatWasAdmittedUnderAGapIsReclaimed`, the mutation `gap-forgets-retired-identity`, and the model `restored-retired`.

**Cost.** One more field in a gap, at cluster version 4.
