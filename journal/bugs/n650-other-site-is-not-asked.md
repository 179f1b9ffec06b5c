# N650: a host stayed unconfirmed beside a healthy site

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Commit 6a547762 does not have it.

**Symptom.** 11 of a site's 19 hosts were down. One of them booted after an hour, and refused every start, although it reached all voters of another site. It also stalled `recover`.

**Cause.** Since [K3](k3-outdated-peers.md) such a host needs a majority, but it asked only its own site and those of its witnesses. A host with running neighbors in its site links to no other.

**Fix.** A majority of any site counts. From 1.2 s on, each attempt also asks the voters of another site, in a cycle through the 8 largest (`selectRemoteSite`).

**Rejected.** Asking all sites at once costs each host thousands of dials in a fleet with many small sites.

**Test.** `TestVotersOfAnotherSiteConfirmAHostOfASiteWithoutAQuorum`.

**Cost.** A host without a majority in its site dials up to 21 more voters every 3.2 s. A site beyond the 8 largest is asked only if it has a witness.
