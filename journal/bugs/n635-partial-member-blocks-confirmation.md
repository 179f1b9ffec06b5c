# N635: a rebooted host and a partial member waited for each other

**Found by.** A model, with schedule seed 831001260 on 03490b03. It has not been shown on real daemons.

**Symptom.** The only voter rebooted, and started round 15 for ever without sending a poll. A new host stayed `joining`.

**Cause.** The voter stayed unconfirmed, so its messages were held. The only other member had been [admitted before it had the ring](../joiner-before-the-ring.md), and was then cut off. A partial host answers no witness request, and accepts the rest of its replica only from a confirmed host. So each waits for the other. A host without a row is no witness.

**Reach.** A host is partial only after joining a site of 256 or more rows, normally for a fraction of a second. The rebooted host must also reach no other witness. The seed lowers that threshold to one row.

**Fix.** A partial host answers a separate request (`verification/partialpeers.go`), with its change count and whether it has a link to a source. The answer is causal, so it brings the host's tables and records. It is still no witness and no voter. But if it has no source, waiting for it can bring nothing more. The rebooted host then acts as it would without that peer: it is provisional after a short downtime, and the only host if no other member is listed. Those are the cases of [K2](k2-recent-snapshot.md) and [K3](k3-outdated-peers.md), and the partial host's knowledge only narrows them.

**Rejected.** A partial host that accepted this source would witness the ring that it has just fetched there. Ignoring every partial peer would let a snapshot allocate although that peer is about to get the proof.

**Tests.** `TestRebootedHostIsConfirmedBesideOnlyAPartialMember`, formerly an expected failure, `TestImageIsStaleBesideOnlyAPartialMember` and `TestRebootedHostServesBesideAPartialPeerOnlyIfThatLacksASource`. The model `partial-replica` has no timeouts, so it does not cover this rule.

**Cost.** An unconfirmed host asks each partial neighbor every 0.4 s.
