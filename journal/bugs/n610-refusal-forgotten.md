# N610: a refused snapshot served after a pause or a cut

**Found by.** A model that acted as a tester, on the unchanged executables of 54ba483a.

**Symptom.** The snapshot of [N478](n478-refused-snapshot.md) was `unconfirmed`. After a pause of 20 s, or a cut of 25 s, it allocated the address of a peer's container, and served on although its peers refused it again.

**Cause.** The link table forgot a refusal after 16.5 s, even of a pause. Nothing ended the provisional phase. The entry of a stalled peer expired in the same way, but no simulated pause made that host serve.

**Fix.** Time alone ends no proof of life; only the result of a later dial does. The table redials a failed peer that the topology no longer dials. A refusal lasts until that endpoint sends a compatible hello or one of another cluster, or its port is closed. Then rebooted hosts may confirm each other again.

A host that has been refused never becomes provisional, and stops if it is. Neither does one whose unconfirmed witness is refused: it may never dial that peer itself, and had served. Its downtime then counts as unknown, which the existing file `long-downtime` keeps across restarts and reboots.

**What remains.** A restart forgets the refusal itself, and so does a closed port. A restored majority that is not refused again then confirms itself, as in [K3](k3-outdated-peers.md). So does the snapshot of a cluster's only host.

**Test.** `TestRefusalOutlastsAPauseAndACut`, `TestRefusedImageStaysUnconfirmedAcrossRestarts`, `TestRefusalStopsAProvisionalImage`, `TestHostBesideARefusedWitnessIsNotProvisional`, and the model's rule `remember_refusal`. `TestStalledPeerOutlastsALocalPause` also passes without the fix.

**Cost.** A host that was refused and is not confirmed within 5 s needs a majority in reach, or `confirm-state`, as after a long downtime. That includes a cut-off host beside a foreign daemon at a member's endpoint. An unconfirmed host makes up to 8 more dials a second, from 16.5 s after a failure. See also [N606](n606-another-key-blocks-recovery.md).
