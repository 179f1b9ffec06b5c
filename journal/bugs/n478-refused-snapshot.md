# N478: a recent snapshot that its peers refused allocated their addresses

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** A snapshot from before a key rotation, or before a raise of the cluster version, booted within 10 minutes. Every peer refused its links. After 5 s it served, and its first start got an address that a peer's container had.

**Cause.** `updatePhase` took a refusal for silence.

**Fix.** [A proof of life outweighs the timeout](../proof-of-life-at-boot.md). The host is `unconfirmed`, and names the peer that refuses it.

**What remains.** The snapshot's own executable decides. One of commit 6a547762 or earlier still serves after a raise, so the fix covers rotations from now on, and raises beyond version 6. Its peers could stop it only by falsely naming a clone, which would also discard an intact disk. That executable checks the reply's version range before it looks for a clone, so they would have to misstate the cluster version too. And they cannot tell the snapshot from a host that was rolled back just before the raise, or passed over by `raise --force`: both send the same hello, and the member table does not record which version a disk has had.

**Test.** `TestRecentImageThatItsPeersRefuseNeverServes`, and the model's rule `await_live_peer`. The tester's script passes with the key rotation once it accepts a refusal. No passing test has a raise, because no later version exists. `TestImageFromBeforeTheUpgradeDoesNotServeAfterTheRaise` runs the executable of 6a547762, and is the expected failure of the remainder.

**Cost.** A host that reboots with a wrong key or an outdated executable serves nothing until that is corrected, or `confirm-state` runs.
