# K33: an old data directory or mirror was not detected

**Found by.** The models that wrote the code had recorded it as a limit.

**Symptom.** A data directory that was renamed back, or an outdated mirror beside a deleted data directory, passed every local check. The host gave out its forgotten addresses again.

**Cause.** The first looks like a reboot, and peers knew nothing of allocations. The second counted as a restart in the same boot, so no peer was asked.

**Fix.** The [change count](n41-snapshot-forgets-allocations.md) reveals both. A start that has only the mirror now repeats the verification, as after a short downtime, and records that before the next start can find an intact directory. A cluster's only host skips it. What remains is what remains of any image: [K2](k2-recent-snapshot.md) and N41's last case.

**Test.** `TestDataDirectoryThatIsRenamedBackIsStale`, `TestOutdatedMirrorBesideADeletedDataDirectoryIsStale`, `TestCutOffHostServesFromACurrentMirror`.

**Cost.** A cut-off host whose data directory was deleted while its daemon was stopped answers after 5 s, and transfers nothing until it reaches a peer.
