# N637: the borrowed voters of a second domain confirmed an old snapshot

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Commit 6a547762 has it too.

**Symptom.** A host of site a joins while it reaches only site b, and so gets a second domain of site a. That domain borrows two voters of site a. One of them is later cut off. A day-old snapshot of the other boots beside it, serves, and returns the address of a running container.

**Cause.** `hasMajority` and `hasQuorumWithout` accepted a majority of any domain of the site that has space. The second domain's three voters take no part in the snapshot's grants.

**Fix.** A majority stands for a site, not for a domain (`hasSiteMajority`). The domains with a majority in reach must have most of the site's unfenced members. Any two such sets share a voter, and a site with one domain is unchanged. [N638](n638-depot-joiner-confirms-a-snapshot.md) applies the same to other sites. `model/identity/sites.pml` came first, and reaches the violation without either rule. No message or format changes.

**Rejected.**

- Counting neither the host itself nor borrowed voters for another domain. A second domain of three hosts borrows no voter, and two of them still confirmed a snapshot. Nor does it cover a snapshot of a host of the second domain.
- A majority of the union of the site's voters. A dead second domain of 21 hosts would stop the recovery of a site of thousands from a power failure.

**Tests.** `TestBorrowedVotersOfASecondDomainConfirmNoImage`, formerly an expected failure, `TestSmallerDomainOfASiteConfirmsNoImage`, and the mutation `any-domain-stands-for-its-site`. `TestSiteWithTwoDomainsRecoversFromAPowerFailureWithoutTheSmallerOnesQuorum` covers the availability.

**Cost.** Hosts that reach only the smaller domain of their site, or one of two equal ones, do not confirm each other. They need another site, `confirm-state` or `recover`. After a short downtime they still allocate from their own space.
