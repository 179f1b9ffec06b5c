# N628: a domain that a cut-off minority had founded confirmed an old snapshot

**Found by.** A model that tested the fix of [N620](n620-refused-recover-confirms-a-snapshot.md) on real daemons. [N629](n629-new-site-confirms-a-snapshot.md) has the same cause.

**Symptom.** A day-old snapshot of site a booted beside one cut-off host of each of two sites, and was `unconfirmed`. `recover` with a true inventory closed site a, and failed because the rest of site b was silent. The snapshot then returned the address of a container there.

**Cause.** After a long downtime, a majority of any domain's voters showed that the witnesses were current. But a single host founds a domain for a site that has none, and is then its only voter. Here the cut-off host of b did so for the closure's survivors. N620 had excluded only the domain of `recover --force`.

**Fix.** A domain counts only if it has the host's row, or owns space (`isEstablished` in `verification/quorum.go`). It gets its first space by an export, which needs the donor's quorum, or by a release, which needs a complete inventory. An outdated minority has neither. The rule replaces N620's special case, including its gap after a second closure, and also applies among hosts that have all rebooted. It changes no message and no format. `model/identity/recover.pml` came first.

**Rejected.**

- Counting only the domains that the disk had. An unconfirmed host stores the epochs that it merges, so a second boot would count the new domain.
- Founding a domain only with a quorum. `recover --force` has none by definition, and a founder of 6a547762 would not obey.

**What remains.** The exception of [K3](k3-outdated-peers.md): a majority of a site with space that has been cut off since the snapshot.

**Tests.** `TestRecoveryThatKeepsAnotherSiteConfirmsNoImage`, and the mutation `domain-without-space-confirms`. `TestSiteThatWasAddedDuringTheDowntimeConfirmsAHost` shows that a new site counts once it has space.

**Cost.** A host whose only majority in reach is a domain without its row and without any address needs `confirm-state` or a complete inventory. An unconfirmed host scans the ring's owners for each such check of a domain other than its own.
