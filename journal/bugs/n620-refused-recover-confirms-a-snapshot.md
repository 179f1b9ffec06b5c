# N620: a `recover` that changes nothing confirms an old snapshot (open)

**Found by.** A model that tested the fix of [K3](k3-outdated-peers.md) on real daemons.

**Symptom.** A day-old snapshot booted beside one host that had been cut off, and was `unconfirmed`. `recover` on that peer locked nothing and failed, because its inventory listed the running majority. The snapshot then returned the address of a container in that majority. Commit 6a547762 does so without `recover`.

**Cause.** Any poll of a recovery stands for the majority (`Verifier.RecordRecovery`). The first poll precedes the inventory, so the operator has declared nothing yet.

**Possible fix, not tried.** Unconfirmed hosts answer the poll, and count the recovery only once its coordinator reports that every machine of the inventory has answered. Without any such rule, `recover` waits for an unconfirmed survivor without end.

**Test.** `TestRefusedRecoveryConfirmsNoImage` is an expected failure.
