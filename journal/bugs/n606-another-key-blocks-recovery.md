# N606: one daemon with another key blocks the recovery from a power failure (open)

**Found by.** A model that acted as a tester, on the unchanged executables of 54ba483a.

**Symptom.** Five of six hosts booted with their own disks, and the sixth with another key. The five reached each other, but stayed `unconfirmed`.

**Cause.** Since [N478](n478-refused-snapshot.md), rebooted hosts do not confirm each other while a running peer refuses one of them.

**Why it is open.** In one history the sixth host has missed a key rotation. In another the five are snapshots from before a rotation, and the sixth runs containers on their former addresses. In both, the five have consistent disks, and see only a failed TLS handshake at a member's endpoint. A confirmation gives duplicates in the second history, and no alarm crosses the refused links. So the refusal stays: it is visible, and one command ends it.

A daemon of another cluster is exempt if it has the same key, because its hello proves that. With another key it sends no hello, so it equals a member that has rotated its key.

**Not built.** The refusing daemon could name its cluster and keys before the authentication, and hosts could keep a list of their former keys. That changes the handshake, and lets an unauthenticated peer lift a safety rule.

**Test.** The expected failure `TestMajorityRecoversFromAPowerFailureBesideAnotherKey`. `TestRecentImageThatItsPeersRefuseNeverServes` has the other history. `TestMajorityRecoversOnceTheRefusingDaemonHasStopped` shows a remedy.

**Cost.** The operator must correct that key, stop that daemon, or run `confirm-state` on one host. Since [N610](n610-refusal-forgotten.md), powering that machine off is not enough, because its silence equals a cut.
