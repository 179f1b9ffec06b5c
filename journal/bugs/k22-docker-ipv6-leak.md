# K22: Docker leaked an address after a refused IPv6 request

It was a known limit, recorded in the documents by the models that wrote the code. Docker 20.10 does not release the IPv4 address of that start.

**Cause.** Collection waited an hour for an allocation that Docker had never listed.

**Fix.** After a refused IPv6 request, the driver checks the latest IPv4 allocations as in [N65](n65-stop-ignored.md).

**Test.** `TestRefusedIPv6RequestReleasesItsIPv4Address`.

**Cost.** None.

## The other parts

At cluster version 1, a restart within an hour of a reboot kept that boot's leaks until the next reboot. That log cannot record a boot, because the first release must open it. A daemon now lists the allocations of earlier boots in the runtime directory, and the next start consumes the list (`TestRestartAtClusterVersion1KeepsTheBootOfEachAllocation`). The list names the mirror's file, so it is void once any other daemon has run (`TestBootsThatWereSavedBeforeAnotherDaemonRanAreIgnored`).

The list was first written only at a stop, so a kill lost it. It is now written at the start too. A request for a listed ID appends that ID before its reply, and a failed append removes the list (`TestKillAtClusterVersion1KeepsTheBootOfEachAllocation`). That costs one write to the runtime directory per returning container.

The leaks still stay if an older release runs in between. No fix exists for that: it saves nothing for a repeated request, so a sandbox that has returned equals one that is gone. A kill between the replacement of the mirror and the update of the list, at a start or a snapshot, leaves the same files as that. Raising the version ends the problem. `TestVersion1RestartRemembersTheBootOfAnAllocation` is the expected failure.

The row that a leaving joiner stranded had been fixed in commit 6d303ef, after the note that listed it.

**Ended.** No cluster runs at version 1 now ([minimum cluster version](../minimum-cluster-version.md)). The migration gives the allocations of such a log the boot in `last-boot`, once, and the list is deleted (`TestMigrationKeepsTheEarlierBootOfVersion1Allocations`). Without that file they count as those of the current boot, so a leak among them lasts until the next reboot.
