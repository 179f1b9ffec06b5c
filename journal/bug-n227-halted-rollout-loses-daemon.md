# N227 (open): three kinds of halted rollout can still lose a daemon

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** The node starts no pod after a kubelet restart while the new pod is unschedulable or a rollback to an older chart has halted, or after a reboot during a halted upgrade from a80d4a5. These are remainders of N74. No address is lost or duplicated.

**Cause.** A deleted pod lists its successors by node, which omits an unscheduled one. It takes a 403 for an uninstallation, but the role of a80d4a5 cannot list pods. An agent of a80d4a5 saves no settings for the fallback.

**Fix.** None. No change was attempted; the alternatives were rejected by reasoning.

**Alternatives.** A pod that waits for an unscheduled successor holds the resources that the successor may need, so an ordinary deletion on a full node would never end. A pod that waits after a 403 cannot see its successor turn ready. Guessing the old daemon's settings could change routes or masquerading.

**Test.** Expected failures: `TestDeletedPodServesWhileItCannotListItsSuccessor`, `TestFirstUpgradeHasAFallbackAfterAReboot`.

**Cost.** None.
