# N341: a host that was renamed at a reboot before `init` counts as its own successor

**Found by.** A model that acted as a tester, on real daemons, in 3 of 9 runs. It remains from [N328](n328-reboot-before-init.md).

**Symptom.** When that host died before any later round, its `reclaim` waited for a joiner that did not exist.

**Cause.** A link replaces a former node only if their names are equal too, so peers keep an entry for it. They probed the host once per epoch to end that entry. The first probe can arrive before the host has joined the cluster, and is then dropped.

**Fix.** A host also probes at each start. In a domain's first epoch it repeats an unanswered probe, after 0.25 s at first and 16 s at most. A first fix repeated it only once, which a lost probe or a restart defeated.

**What remains, and why.** The host dies before it has answered any probe. The peer then has the same inputs as if it had been cut off during `init`, and its link had been to a real successor ([N219](n219-joining-successor.md)).

**Test.** `TestHostThatWasRenamedBeforeInitIsNotItsOwnSuccessor` and `TestPeerThatRestartsAfterInitForgetsAFormerNode`. `TestHostThatAnswersNoProbeIsNotItsOwnSuccessor` is the expected failure.

**Cost.** One probe every 16 s for an entry whose active member does not answer in a first epoch.
