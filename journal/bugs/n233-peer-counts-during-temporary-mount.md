# N233: a peer's allocation invalidated a covered state

**Found by.** A model acting as a tester of the storage fixes. Commit a80d4a5 does not have it.

**How it showed.** An empty disk covered an idle host's data directory while a peer allocated. After a reboot without that disk, the state was set aside as stale, with 5 of 5 allocations.

**Cause.** The fix of [N195](n195-temporary-mount.md) marks the covered file before the first entry that is not replicated data. Other hosts' change counts have a node entry kind, and so counted as local.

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

**Second fix.** After a membership round, a transfer or an allocation during the mount, a boot without that disk used to set the covered state aside and take a new identity. With [the mount record](n235-identity-under-mount-point.md) it waits, and mounting the disk again restores everything (`TestHostThatVotedOnACoveringDiskWaitsForThatDisk`).

**Third fix.** A tmpfs cannot be mounted again, so every change that was saved on one was lost at the reboot, with the covered state. The store now treats a tmpfs that replaces a disk during a boot as an unmounted disk: it refuses changes until that ends, also after a restart (`TestNothingIsAcknowledgedOnACoveringTmpfs`, `TestHostResumesAfterACoveringTmpfsIsUnmounted`). The host neither allocates nor votes meanwhile. Three tests that used a tmpfs as the second disk now use a loop device.

A covering disk that is destroyed is a lost data disk like any other. Writing to both files was rejected without an implementation: a restarted daemon cannot open the covered file, which would then stay usable although it is outdated.
