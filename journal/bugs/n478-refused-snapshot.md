# N478: a recent snapshot that its peers refused allocated their addresses

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** A snapshot from before a key rotation, or before a raise of the cluster version, booted within 10 minutes. Every peer refused its links. After 5 s it served, and its first start got an address that a peer's container had.

**Cause.** `updatePhase` took a refusal for silence.

**Fix.** [A proof of life outweighs the timeout](../proof-of-life-at-boot.md). The host is `unconfirmed`, and names the peer that refuses it.

**What remains.** The snapshot's own executable decides. One of commit 6a547762 or earlier still serves after a raise, so the fix covers rotations from now on, and raises beyond version 6. Its peers could stop it only by falsely naming a clone, which would also discard an intact disk.

**Test.** `TestRecentImageThatItsPeersRefuseNeverServes`, and the model's rule `await_live_peer`. The tester's script passes with the key rotation once it accepts a refusal. No test has a raise, because no later version exists.

**Cost.** A host that reboots with a wrong key or an outdated executable serves nothing until that is corrected, or `confirm-state` runs.
