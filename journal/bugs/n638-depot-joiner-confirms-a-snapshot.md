# N638: a depot's new host confirms an old snapshot (open)

**Found by.** A tester (a model), on real daemons, in 4 of 4 runs. It was not run on commit 6a547762.

**Symptom.** A depot of one host has borrowed two voters of site a. One of them is cut off, and a day-old snapshot of the other boots beside it and stays unconfirmed. A second host of the depot then starts on that side. The snapshot serves, and returns the address of a running container.

**Cause.** From reading the code: `listWitnessedEpochs` adds the site of any witness, even of a joiner without a row. The snapshot and the cut-off host are two of that domain's three voters, although none of its members has answered. The root is that of [N637](n637-second-domain-confirms-a-snapshot.md).

**Fix.** None has been attempted yet. N637's candidate should cover it. The model has no borrowed voters so far.

**Test.** `TestBorrowedVotersOfADepotConfirmNoImageBesideItsJoiner` is an expected failure.
