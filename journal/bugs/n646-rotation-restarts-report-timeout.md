# N646: rotations of the kubeconfig kept a terminated machine's object

**Found by.** A model acting as a tester, on commit 44cb002b. The fix of [N536](n536-reporter-ignores-rotated-kubeconfig.md) introduced it.

**Symptom.** While reports failed and the Secret changed every 5 minutes, a machine still had Ringlet's finalizer after 13 minutes, instead of losing it after 10.

**Cause.** Each rotation created a reporter without the time of the first failure.

**Fix.** The new reporter inherits that time. Its cache starts empty, so only a complete list without a terminated machine resets the time.

**Test.** `TestRotatedKubeconfigKeepsTheTimeoutOfFailingReports`.

**Cost.** None.
