# N608: `confirm-state` on one host did not confirm the others

**Found by.** A model that acted as a tester, on the unchanged executables of 54ba483a.

**Symptom.** Three of nine hosts returned after over 10 minutes. After `confirm-state` on one, the other two stayed `unconfirmed`, against the manual and their own advice.

**Cause.** Since the last fix of [K3](k3-outdated-peers.md), a confirmed witness counts after a long downtime only together with a majority. No answer showed that an operator had confirmed the witness.

**Fix.** An operator's confirmation replaces that majority for 10 minutes (`verification/operator.go`). Witnesses' answers carry the remaining time, so it spreads over several links. Without the limit, K3 would return for a host that was confirmed once and cut off later.

**Test.** `TestOneConfirmationConfirmsAMinorityAfterALongDowntime`.

**Cost.** One optional field in a witness's answer. A host that returns over 10 minutes after the command, or after those daemons have restarted, needs the command again. A false confirmation spreads, as on 6a547762.
