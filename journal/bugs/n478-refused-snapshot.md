# N478: a recent snapshot that its peers refused allocated their addresses

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** A snapshot from before a key rotation, or before a raise of the cluster version, booted within 10 minutes. Every peer refused its links. After 5 s it served, and its first start got an address that a peer's container had.

**Cause.** `updatePhase` took a refusal for silence.

**Fix.** [A proof of life outweighs the timeout](../proof-of-life-at-boot.md). The host is `unconfirmed`, and names the peer that refuses it.

**The executable of 6a547762.** The snapshot's own executable decides, and that one still takes a refusal for silence. But it sets its state aside when a peer names a clone. A daemon cannot open a state of a later cluster version, and a preamble follows the sync of its version. So a peer that has had a preamble of version 6 from a node, and then gets an old daemon's hello from it, has proof of an old disk. It names the earlier process as the clone, in a hello with the dialer's version, which that daemon checks first (`link/outdated.go`). The peer keeps this record in memory, for an hour.

**What remains.**

| Case | Why |
|---|---|
| A key rotation | The TLS handshake fails, so no peer can tell that daemon anything. |
| The host has missed the raise | It sends the same hello as the intact disk of a host that was rolled back, which must keep serving. |
| Its neighbors have all joined since the snapshot ([N708](n708-snapshot-dials-no-neighbor.md)) | Only neighbors have the record, and the snapshot dials none of them. |
| Every peer that it dials has restarted since the host stopped | They have no record. A logged one was not built. |

A peer could instead send the ring's records that the dialer wrote, which prove an old disk stale and leave an intact one alone. We did not build that: the recipient soon rewrites such a record, and it needs a gossip link to a daemon that is refused.

**Tests.** `TestRecentImageThatItsPeersRefuseNeverServes`, and the model's rule `await_live_peer`. `TestImageFromBeforeTheUpgradeIsSetAsideAfterTheRaise` runs the executable of 6a547762. The tester's script passes with the raise, and with the key rotation and the current executable, once it accepts a refusal. `TestImageOfAHostThatHasMissedTheRaiseDoesNotServe` is the expected failure.

**Cost.** A host that reboots with a wrong key or an outdated executable serves nothing until that is corrected, or `confirm-state` runs.
