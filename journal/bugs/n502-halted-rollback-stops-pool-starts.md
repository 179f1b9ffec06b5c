# N502: a halted rollback stopped the starts in every pool

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** After `helm rollback` to the chart of 4c224661, which halts, no pod of a pool's namespace started on any node.

**Cause.** Helm deleted the ConfigMap `ringlet-pools`, and the agents read its absence as an empty list.

**Fix.** Helm keeps the ConfigMap and the two roles with which the agents read the policy. An absent ConfigMap is an error that changes nothing. A rollback to a revision that has the value `pools` still applies that value at once, because a withdrawal of access must not wait for a rollout. That includes `pools: []`: the pools' namespaces are then refused, as they would be under this release's pods after a complete rollout of that value.

**Test.** `TestAbsentConfigMapDeclaresNothing`, `TestEmptyDeclarationsWithdrawOnlyTheAccessToPools`, and the halted rollback of `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback`, which starts a pod in a pool.

**Cost.** Five objects outlast the release. Helm 3 does not adopt a kept object in a rollback ([N373](n373-helm-3-kept-role.md)), so there the way back from an earlier chart is `helm upgrade`.
