# N227 (partly open): three kinds of halted rollout can still lose a daemon

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** The node starts no pod after a kubelet restart while the new pod is unschedulable or a rollback to an older chart has halted, or after a reboot during a halted upgrade from a80d4a5. These are remainders of N74. No address is lost or duplicated.

**Cause.** A deleted pod lists its successors by node, which omits an unscheduled one. It takes a 403 for an uninstallation, but the role of a80d4a5 cannot list pods. An agent of a80d4a5 saves no settings for the fallback. The rollback to cc51cfe, whose role does list pods, had another cause: after the kubelet restart its failing pod was reported as ready for about a second.

**Fix.** A deleted pod ignores a ready successor while it runs the daemon itself. No change was attempted for the other causes; the alternatives were rejected by reasoning.

**Alternatives.** A pod that waits for an unscheduled successor holds the resources that the successor may need, so an ordinary deletion on a full node would never end. A pod that waits after a 403 cannot see its successor turn ready. Guessing the old daemon's settings could change routes or masquerading.

**Test.** `TestDeletedPodServesUntilItsSuccessorIsReady`. Expected failures: `TestDeletedPodServesWhileItCannotListItsSuccessor`, `TestFirstUpgradeHasAFallbackAfterAReboot`.

**Cost.** None.
