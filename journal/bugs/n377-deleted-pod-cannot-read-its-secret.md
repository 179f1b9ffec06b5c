# N377: a deleted pod misses a key rotation after a change of keySecret (narrowed)

**Found by.** A model that acted as a tester. It is a remainder of N361.

**Symptom.** A wrong `keySecret.name` had halted a rollout, and the old pod was deleted. It never loaded the keys that were then added to the original Secret.

**Cause.** The role permitted only the Secret of the newest values, and the kubelet does not update the pod's mount.

**Fix.** An upgrade also permits reading the installed DaemonSet's Secret. While pods of earlier revisions remain, it keeps the names in the installed role too, so a second upgrade during the halt changes nothing.

**Tests.** A step of `TestSingleNodeSurvivesAHaltedFirstUpgradeAndAHaltedRollback` rotates the key after two such upgrades. The next step checks that a name leaves the role again.

**Cost.** The pods may read a former Secret until the first upgrade after a finished rollout.

**Still open.** `helm rollback` applies a stored role, and `helm template` and Argo CD cannot look objects up. In those cases the chart does not know the former name. It would have to permit every Secret of the namespace, or keep a role for each name for good, and both are worse than the bug. The pod logs the refusal. The expected failure is `TestDeletedPodFollowsAKeyRotationAfterAChangeOfKeySecret`.
