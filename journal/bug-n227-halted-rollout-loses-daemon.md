# N227 (partly open): three kinds of halted rollout can still lose a daemon

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** The node starts no pod after a kubelet restart while the new pod is unschedulable or a rollback to an older chart has halted, or after a reboot during a halted upgrade from a80d4a5. These are remainders of N74. No address is lost or duplicated.

**Cause.** A deleted pod lists its successors by node, which omits an unscheduled one. It takes a 403 for an uninstallation, but the role of a80d4a5 cannot list pods. An agent of a80d4a5 saves no settings for the fallback. The rollback to cc51cfe, whose role does list pods, had another cause: after the kubelet restart its failing pod was reported as ready for about a second.

**Fix.** A deleted pod ignores a ready successor while it runs the daemon itself. It also counts an unscheduled pod for its node as a successor, unless that has the same resource requests and so fits once the deleted pod has ended. After a 403 it reads its successors from the EndpointSlices, which every chart's role can list. A pod whose node has no saved settings takes them from a ready pod of another revision.

**Still open.** If no pod of the earlier release is ready anywhere, as after the reboot of a single node, the first upgrade has no fallback. The DaemonSet's ControllerRevisions have the settings, but do not say which revision worked; that was not attempted.

**Test.** `TestDeletedPodServesUntilItsSuccessorIsReady`, `TestDeletedPodServesWhileItCannotListItsSuccessor`, `TestFirstUpgradeHasAFallbackAfterAReboot`, `TestChartWithItsDefaultValuesSurvivesFaults`. Expected failure: `TestFirstUpgradeOfASingleNodeHasAFallbackAfterAReboot`.

**Cost.** A deleted pod stays beside an unscheduled successor with other requests even if its end would make room; `kubectl delete pod --now` stops it. In the first upgrade, each pod lists pods once, and without the API server starts up to 5 s later.
