# N373: Helm 3 failed a rollback to this chart

**Found by.** A model that acted as a tester. The third fix of N261 had caused it.

**Symptom.** After a rollback to the chart of a80d4a5, the first rollback to this one failed with `no Role with the name "ringlet-pod-reader" found`.

**Cause.** Helm 3 does not adopt a kept object during a rollback.

**Fix.** With Helm 3, an upgrade creates the Role and its binding through a hook again.

**Test.** `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback`, with Helm 3.19 first in `PATH`. CI has only Helm 4, so there the test checks only the objects that the chart's branch for Helm 3 renders.

**Cost.** [N261](n261-delete-now-is-delayed.md) remains for Helm 3 with `--no-hooks`.
