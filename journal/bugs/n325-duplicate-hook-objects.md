# N325: Helm 4 could not install the chart with a Kustomize post-renderer

**Found by.** A model that acted as a tester, on the unchanged chart of db57a366. It is a regression from the second fix of N261.

**Symptom.** `helm install` and `helm upgrade` failed before any change, because Kustomize refused a duplicate Role.

**Cause.** The chart rendered the Role and RoleBinding `ringlet-rollback` twice: for a pre-upgrade hook, and for a post-delete hook that removed them. Helm 4 passes hooks to the post-renderer.

**Fix.** The chart renders them once. The ServiceAccount owns them, so the garbage collector removes them after the uninstallation of either chart.

**Test.** `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback` passes the release's manifest and hooks to Kustomize, and waits for the removal. It failed with the earlier template.

**Cost.** The two objects disappear shortly after `helm uninstall` returns, and not before.

**Later.** These objects were deleted with the support for rollbacks to a80d4a5.
