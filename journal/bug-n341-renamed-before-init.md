# N341: a host that was renamed at a reboot before `init` counts as its own successor

**Found by.** A model that acted as a tester, on real daemons, in 3 of 9 runs. It remains from [N328](bug-n328-reboot-before-init.md).

**Symptom.** When that host died before any later round, its `reclaim` waited for a joiner that did not exist.

**Cause.** A link replaces a former node only if their names are equal too, so peers keep an entry for it. They probed the host once per epoch to end that entry. The first probe can arrive before the host has joined the cluster, and is then dropped.

**Fix.** Narrowed. In a domain's first epoch, an unanswered probe is repeated after 2 s. The tester's script then passed 12 of 12 runs. The entry still stays until the next round if that probe is lost too, or the peer restarts before it. A probe at every start was not attempted.

**Test.** `TestHostThatWasRenamedBeforeInitIsNotItsOwnSuccessor`. `TestPeerThatRestartsAfterInitForgetsAFormerNode` is an expected failure.

**Cost.** One more probe for each unanswered one in a first epoch.
