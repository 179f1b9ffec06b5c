# N227: three kinds of halted rollout lost a daemon

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** The node starts no pod after a kubelet restart while the new pod is unschedulable or a rollback to an older chart has halted, or after a reboot during a halted upgrade from a80d4a5. These are remainders of N74. No address is lost or duplicated.

**Cause.** A deleted pod lists its successors by node, which omits an unscheduled one. It takes a 403 for an uninstallation, but the role of a80d4a5 cannot list pods. An agent of a80d4a5 saves no settings for the fallback. The rollback to cc51cfe, whose role does list pods, had another cause: after the kubelet restart its failing pod was reported as ready for about a second.

**Fix.** A deleted pod ignores a ready successor while it runs the daemon itself. It also counts an unscheduled pod for its node as a successor, unless that has the same resource requests and so fits once the deleted pod has ended. After a 403 it reads its successors from the EndpointSlices, which every chart's role can list. A pod whose node has no saved settings takes them from a ready pod of another revision.

**Second fix.** If no pod of the earlier release was ready anywhere, as after the reboot of a single node, the first upgrade had no fallback. The agent now takes the newest template of an earlier release from the DaemonSet's ControllerRevisions. It also repeats a search that failed, because the API server is often out of reach just after a reboot. The history does not say whether that template worked. If it did not, the fallback fails as that release's own pod would have after a reboot.

**Test.** `TestDeletedPodServesUntilItsSuccessorIsReady`, `TestDeletedPodServesWhileItCannotListItsSuccessor`, `TestFirstUpgradeHasAFallbackAfterAReboot`, `TestChartWithItsDefaultValuesSurvivesFaults`, `TestFirstUpgradeOfASingleNodeHasAFallbackAfterAReboot`.

**Cost.** A deleted pod stays beside an unscheduled successor with other requests even if its end would make room; `kubectl delete pod --now` stops it. In the first upgrade, each pod lists pods once, and without the API server starts up to 5 s later. The role may list ControllerRevisions.
