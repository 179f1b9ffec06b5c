# N637: the borrowed voters of a second domain confirm an old snapshot (open)

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Commit 6a547762 has it too.

**Symptom.** A host of site a joins while it reaches only site b, and so gets a second domain of site a. That domain borrows two voters of site a. One of them is later cut off. A day-old snapshot of the other boots beside it, serves, and returns the address of a running container.

**Cause.** `hasMajority` and `hasQuorumWithout` accept a majority of any domain of the site that has space, and the snapshot counts itself. The second domain's three voters take no part in the snapshot's grants.

**Fix.** None has been attempted yet. One to try, in the model first: while the host's own domain is open, count neither the host itself nor borrowed voters for another domain.

**Test.** `TestBorrowedVotersOfASecondDomainConfirmNoImage` is an expected failure.
