# N280: a restart of the API server stopped the pod that served during a halted rollout

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** The rollout had halted, and Kubernetes had deleted the old pods. After a restart of the API server, one of them exited, and its node started no pod.

**Cause.** A starting API server answers 403 until it has read the RoleBindings. The agent took the first 403 for an uninstallation.

**Fix.** A deleted pod that has seen a successor outlasts every error, unless all its requests have been denied for a minute.

**Test.** `TestDeletedPodStopsOnlyAfterALastingDenial`.

**Cost.** An uninstallation during a halted rollout can take about 75 s longer.
