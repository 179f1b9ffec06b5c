# N361: a deleted pod that kept serving missed a key rotation

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2.

**Symptom.** The keys were rotated during a halted rollout. A `Terminating` pod kept the retired key and lost its peers, although it had logged `reloaded the keys`.

**Cause.** The kubelet does not update the mounts of a deleted pod. The message came from its successor's check, which reloads the keys to read their fingerprints.

**Fix.** A deleted pod that waits for its successor reads the Secret from the API server. The manual says to compare the fingerprints in that message.

**Test.** `TestDeletedPodFollowsAKeyRotationWithoutItsMount`.

**Cost.** One request every 15 s from each such pod.
