# N536: the termination reporter ignores a rotated kubeconfig

**Found by.** A model as tester, with the chart of commit 6a547762 on Kubernetes.

**Symptom.** After the Secret `CLUSTER-kubeconfig` was rotated and the earlier credential revoked, a reporter in a management cluster reported no termination. After 10 minutes it releases such a machine's object, which is the only evidence.

**Cause.** It read the mounted file only at its start.

**Fix.** `runReporters` compares the file twice a second, and replaces the reporter when it changes. That also covers a new certificate authority or server address.

**Cost.** Each rotation lists the machines and Nodes again. It also restarted the 10 minutes, which was [N646](n646-rotation-restarts-report-timeout.md).

**Test.** `TestReporterUsesTheCredentialsOfARotatedKubeconfig`.
