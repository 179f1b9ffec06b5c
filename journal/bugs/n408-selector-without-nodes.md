# N408: a mistyped nodeSelector stopped every daemon (narrowed)

**Found by.** A model that acted as a tester.

**Symptom.** `helm upgrade` succeeded, every Ringlet pod was deleted, and no pod started.

**Cause.** The controller deletes the pods of unselected nodes outside the rolling update.

**Fix.** The chart refuses a changed `nodeSelector` that matches no Node, if the DaemonSet has pods. One that matches only some nodes may be meant.

**Test.** A step of `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback`, which ends with the expected failure.

**Cost.** Such an upgrade lists the Nodes, and can no longer serve to stop every daemon.

**Second fix.** `helm template` and Argo CD give the chart no Node to compare. So a deleted pod now keeps serving while its DaemonSet selects no node, and has another selector than the pod. The second condition tells this from the intended removal of the last node's label. The pods of `ringlet-bgp` do the same. The controller counts the nodes only after it has deleted the pods, so they also wait for that. The tests are `TestDeletedPodServesWhileANewSelectorMatchesNoNode`, `TestDeletedSpeakerRunsWhileANewSelectorMatchesNoNode` and that step. It costs a stopping pod up to three more requests.

| Rejected | Why |
|---|---|
| A hook that must be scheduled with the new selector | Argo CD also runs it at the first installation, when no node may match yet. |
| An admission policy with the selected Nodes as its parameters | Its binding would have to take effect before the DaemonSet's update, and nothing orders them. |

**Still open.** A node that reboots before the selector is corrected gets no Ringlet pod, because Kubernetes starts no deleted pod. Only a refusal of the update could prevent that. The step's expected failure shows that the chart cannot refuse it.

The tester also saw once that a wrong `cni.configDirectory` passes, and leaves nodes that join later `NotReady`. A Node does not name its runtime's directory, so a wrong one looks like a correction. No fix was tried for that.
