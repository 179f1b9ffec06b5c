# N422: a null in nodeSelector stopped every daemon

**Found by.** A model that acted as a tester, in the fix of [N408](n408-selector-without-nodes.md).

**Symptom.** `helm upgrade --set nodeSelector.pool=null` succeeded, every Ringlet pod was deleted, and no pod started.

**Cause.** The check took the null for a removed key. The DaemonSet was rendered with it, and Kubernetes stored an empty label, which no node had.

**Fix.** The chart drops the nulls once, and both the check and the DaemonSet use the result.

**Test.** A step of `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback` compares the rendered selector.

**Cost.** None.
