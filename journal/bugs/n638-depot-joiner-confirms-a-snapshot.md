# N638: a depot's new host confirmed an old snapshot

**Found by.** A tester (a model), on real daemons, in 4 of 4 runs. It was not run on commit 6a547762.

**Symptom.** A depot of one host has borrowed two voters of site a. One of them is cut off, and a day-old snapshot of the other boots beside it and stays unconfirmed. A second host of the depot then starts on that side. The snapshot serves, and returns the address of a running container.

**Cause.** `listWitnessedEpochs` adds the site of any witness, even of a joiner without a row. The snapshot and the cut-off host are two of that domain's three voters, although none of its members has answered. The root is that of [N637](n637-second-domain-confirms-a-snapshot.md).

**Fix.** As for N637, a majority stands for a site. Of another site's voters, only its members count (`selectMembers`). The host's own borrowed voters still count: they store its exports, and a fleet of one-host sites has no other majority.

**Rejected.** Requiring an admitted witness of that site. The depot's one host and one borrowed voter would then still confirm a snapshot of any host.

**Test.** `TestBorrowedVotersOfADepotConfirmNoImageBesideItsJoiner`, formerly an expected failure, the mutation `borrowed-voters-stand-for-another-site`, and the model's rule `skip_borrowed_voters`.

**Cost.** After a long downtime, a host whose own site has no majority is not confirmed by a site of one host. It needs a larger site, `confirm-state` or `recover`.
