# N408: a mistyped nodeSelector stopped every daemon (narrowed)

**Found by.** A model that acted as a tester.

**Symptom.** `helm upgrade` succeeded, every Ringlet pod was deleted, and no pod started.

**Cause.** The controller deletes the pods of unselected nodes outside the rolling update.

**Fix.** The chart refuses a changed `nodeSelector` that matches no Node, if the DaemonSet has pods. One that matches only some nodes may be meant.

**Test.** A step of `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback`, which ends with the expected failure.

**Cost.** Such an upgrade lists the Nodes, and can no longer serve to stop every daemon.

**Still open.** `helm template` and Argo CD give the chart no Node to compare. A deleted pod could keep serving while its DaemonSet selects no node, but it would read the same after the intended removal of the last node's label, and must then stop. That was not built.

The tester also saw once that a wrong `cni.configDirectory` passes, and leaves nodes that join later `NotReady`. A Node does not name its runtime's directory, so a wrong one looks like a correction. No fix was tried for that.
