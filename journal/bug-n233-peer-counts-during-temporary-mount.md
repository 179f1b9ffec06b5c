# N233: a peer's allocation invalidated a covered state

**Found by.** A model acting as a tester of the storage fixes. Commit a80d4a5 does not have it.

**How it showed.** An empty disk covered an idle host's data directory while a peer allocated. After a reboot without that disk, the state was set aside as stale, with 5 of 5 allocations.

**Cause.** The fix of [N195](bug-n195-temporary-mount.md) marks the covered file before the first entry that is not replicated data. Other hosts' change counts have a node entry kind, and so counted as local.

**Fix.** `isReplicatedEntry` accepts them. Peers send them again when a link is synchronized.

**Other entry kinds.** All stay local:

| Kinds | Reason |
|---|---|
| Allocator, attributes, exports, unreported addresses | They record the host's own allocations and space. |
| Identity, votes, stored writes, recovery promises, founding votes | Peers rely on them. A voter that forgets one can break a quorum's intersection. |
| Node | It is the host's identity. A donor also repeats it to force a sync before a grant. |
| Deferral, quarantines | They keep the host from addresses that another may use, and no peer has a copy. |

**Test.** `TestCoveredStateSurvivesOnlyEntriesThatPeersSupplyAgain`. A first test with three daemons was not deterministic: a new cluster still transfers space, which triggers the open case below.

**Cost.** The host forgets the counts that it saved during the mount, until a peer sends them again.

**Still open.** If the host answers a membership round, gives or receives space, or stores a transfer as a voter during the mount, the covered state is still set aside, even though the host got no request. Accepting that file would forget a promise. A fix would have to write to both files during the mount, and was not attempted. `TestCoveredStateSurvivesAMembershipRound` is the expected failure.
