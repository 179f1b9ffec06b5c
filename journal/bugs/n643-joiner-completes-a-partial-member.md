# N643: a joiner completed a partial member, which then confirmed an old snapshot

**Found by.** A model, from reading the code. Another reproduced it in the simulator, in 8 of 8 seeds for each of two seed lists. It has not been shown on real daemons.

**Symptom.** A recent snapshot is cut off together with a member that [lacks the ring](../joiner-before-the-ring.md). A host of a new site starts beside them. The snapshot is then confirmed, and may give away addresses that it no longer owns.

**Cause.** Only a host that had fetched its site's tables first was marked as partial. Any other joiner counted as a confirmed host with a whole replica from the moment that it had the genesis, wherever its ring came from, and even without one. Also, a summary that arrived before the genesis counted as that of a source although its sender was unconfirmed.

**Fix.** Every joiner is partial from its genesis until it includes the whole replica of a confirmed host. A founder is exempt: it knows no less than a member that has been cut off since the founding. So each whole replica on a confirmed host descends from a confirmed one. Below cluster version 6 any whole replica ends the mark, because those daemons do not announce their confirmation.

**Failed attempt.** With only that rule, a joiner whose one seed was unconfirmed never joined, in 3 of 8 seeds: it had no row, and so no other link. It now asks for its admission after that seed's replica, as before, and stays partial (`TestJoinerIsAdmittedAlthoughItsSeedIsUnconfirmed`).

**Rejected.** Requiring a row of the source. The partial member can found the new site's domain, and so give it one.

**Test.** `TestJoinerWithoutAWholeSourceCompletesNoPartialReplica`, the mutation `joiner-is-a-source-at-once`, and the model's rule `mark_every_joiner`.

**Cost.** A join logs two more small entries without a sync, and sends one more summary on each link. We did not time that.
