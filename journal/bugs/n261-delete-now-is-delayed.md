# N261: `kubectl delete pod --now` did not stop a terminating pod

**Found by.** A model that acted as a fixer, from a slow step of a test on Kubernetes.

**Symptom.** A deleted pod that waited for its successor served for over a minute after the command that the manual gives to stop it.

**Cause.** The kubelet does not shorten a termination that has begun, and the agent did not read its own deadline.

**Fix.** The agent stops once its pod's `deletionTimestamp` has passed. It reads that at least every 15 s.

**Test.** `TestDeletedPodStopsWhenItsGracePeriodIsShortened`.

**Cost.** None.

**Second fix.** A rollback to the chart of a80d4a5 took away the permission to list pods. A pre-upgrade hook now creates a second Role and RoleBinding, which a rollback keeps, and which are deleted with the ServiceAccount (N325). The test is `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback`.

**Third fix.** The hook did not run with `--no-hooks` or under Argo CD. The two objects, now named `ringlet-pod-reader`, are ordinary ones, with the annotations that keep Helm and Argo CD from pruning them. That test now upgrades with `--no-hooks`. Argo CD was not available for a test.

**Closed.** The oldest chart to which a release can roll back is now that of 4c224661, whose role lists pods. The second Role, the search for successors in EndpointSlices and the expected failure are deleted.
