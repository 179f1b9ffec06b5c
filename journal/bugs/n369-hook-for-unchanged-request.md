# N369: the pre-upgrade hook took an unchanged request for a new one

**Found by.** A model that acted as a tester. The fix of N357 had caused it.

**Symptom.** With `cpu: 0.5`, an upgrade without changes preempted a workload on a full node. An upgrade that corrected a halt failed on a node with room for only two Ringlet pods.

**Cause.** The chart compared the value's text with the API server's `500m`, and could select the node of the halted rollout.

**Fix.** It compares numbers, tries only a larger request, and prefers a node without an unready Ringlet pod.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults` covers the comparison. `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback` covers the choice of the node.

**Cost.** None.
