# N377: a deleted pod misses a key rotation after a change of keySecret (open)

**Found by.** A model that acted as a tester. It is a remainder of N361.

**Symptom.** A wrong `keySecret.name` had halted a rollout, and the old pod was deleted. It never loaded the keys that were then added to the original Secret.

**Cause.** The role permits only the Secret of the newest values, and the kubelet does not update the pod's mount.

**Why it stays.** The permission to read every Secret of the namespace would be a worse hole. The chart could also name the installed DaemonSet's Secret, which would help until the next upgrade; that was not tried. The pod now logs the refusal.

**Test.** The expected failure is `TestDeletedPodFollowsAKeyRotationAfterAChangeOfKeySecret`.
