# N496: one 401 or 403 counted as a deleted DaemonSet

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** A pod that stopped during one denied request deleted its node's NetworkPolicy rules, or kept BIRD running for its grace period of 30 days, which blocked the rollout.

**Cause.** Helm deleted the pods' ServiceAccount together with their DaemonSet, so `IsDaemonSetRemoved` took a denial for the deletion. A starting API server also denies requests.

**Fix.** Only the API server's own 404, or a deletion timestamp, counts. Any other failure is retried for 10 s, and then means that the DaemonSet exists. The chart keeps the ServiceAccount and a Role for that one request.

**Rejected.** Counting a denial that lasts: it is still a guess, and the policy pod has a grace period of only 30 s. The agent's own pod keeps such a rule, with a minute, because it only decides when a deleted pod exits.

**Test.** `TestOnlyTheAPIServersConfirmationCountsAsRemoval`. The steps of `test/kubernetes` that delete these DaemonSets cover the kept permission.

**Cost.** Three small objects for each DaemonSet outlast the release, and Helm 3 does not adopt them in a rollback ([N373](n373-helm-3-kept-role.md)). Without an API server, such a pod stops after 10 s instead of 5 s. A release that is rendered without Helm's or Argo CD's annotations loses the permission, and then its rules and routes stay.
