# N41: peers confirmed a snapshot that lacked only allocations

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** Current, connected peers confirmed a day-old image, and the host gave out 50 of 50 forgotten addresses again, with no alarm.

**Cause.** Peers saw only a host's transfers and answers. An allocation left no trace outside its disk.

**Fix.** From cluster version 4 each host has a change count, which its peers remember. A witness that knows a higher count than the disk has proves the state stale. `model/identity/changecount.pml` came first, and needs each of these rules:

| Rule | Without it |
|---|---|
| A count is sent only after its entries are synced. | A power loss looks like a restore. |
| The count is constant until the confirmation, also across reboots. | A cut-off image allocates until its count passes its peers'. |
| A neighbor relays the count when its link ends. | The next boot's witnesses, which may be other hosts, lack it. |
| A host also sends its count to the fleet, 0.1 s per member after a change. | A site that is restored as a whole loses every copy. The first version lacked this rule; a later reading found that, and a test confirmed it. |
| Peers sync the counts. | A power failure of the fleet erases the proof. |

**What remains, and why.** An image that lacks only changes whose count reached no host that is now connected. The smallest case: a host is cut off, is imaged, allocates once, and loses power; the link heals, and the image boots. In a second history the same host allocates nothing, and its own disk boots. The disk and every peer's state are equal in both. P31 requires a confirmation in the second, so the host is confirmed in the first. The same holds for the changes of the last 0.3 s before a power loss, if the image has all earlier ones. If its peers lose power too, that is about 3 s. If all of the host's neighbors fail with it, and stay silent or are restored too, that window is 0.1 s per member. To close that, each allocation would have to wait for a peer, against P3.

**A boot within 10 s of the power loss.** A link takes up to 7 s to fail, and its relay about 2 s to spread. The first model assumed that both precede the next boot. An image that booted sooner, and whose first two witnesses were no former neighbors, was confirmed and allocated a duplicate. Now one witness must be next to the host on a cycle of the overlay, or the machine must have been up for 10 s. A host dials those members first, and most machines take longer to boot, so an ordinary reboot waits for nothing more. A fast-booting host that reaches other peers but none of those six refuses requests for up to 10 s after its boot. The rule is `await_neighbor_or_relay`, and its test is `TestImageThatBootsBeforeItsCountIsRelayedAllocatesNoDuplicate`. An adjacent member that has joined or returned within those seconds may lack the count too.

**Alternatives.** None of these was built. A count in the replica would send every allocation to 1,800 hosts. A flooded question at each boot would exceed the flood budget after a power failure, and the hosts that know the answer may have left. A durable count entry would raise the log's barrier, and delay orders for space on a slow disk. A count that rises at intervals would end an idle fleet's silence, although an idle host's image lacks nothing.

**Test.** `TestImageThatLacksOnlyAllocationsIsStale` and the other tests of `verification/restore_test.go`, among them `TestPowerLossNeverLooksLikeARestore`; the schedule action `restore_before_allocation`; eight mutations. The remainder is the expected failure `TestImageThatLacksAnAllocationThatNoPeerHeardOfIsStale`.

**Cost.** Cluster version 4: two log entries and three messages. A confirmation takes one more round trip. A busy host sends each neighbor up to four small frames a second, and each of those syncs at most once in 2 s. The fleet passes on up to 10 counts a second, in one frame per link. Each start syncs once. A new gossip link carries about 12 bytes per member in each direction. An allocation writes nothing more, because a replay counts the entries that it already has. In one simulated `fleet-split` of 450 hosts at 30% fill, a host's traffic was 654 bytes and 4.9 frames a second at cluster version 3, and 1,860 bytes and 13.3 frames at version 4. No start waited in either.

## Cluster version 5

The relays to the fleet are gone: see [change counts](../change-counts.md) for their replacement, and for the windows that have changed.

## The narrow window again

A model's audit found that b3624755 had traded safety for frames. If a host's keepers failed with it, an image hid a minute of allocations instead of 0.1 s per member, and any number without a quorum.

**Fix.** A host floods its count 0.1 s per member after a change, as at version 4, unless a round has recorded it by then. A keeper floods the count of a former neighbor that has missed a poll without a quorum. A fleet of over 600 hosts with a quorum runs its rounds about as often, so it rarely floods. A new link still exchanges no table, so a host that was away during a flood learns only from the next round or flood.

**Failed attempt.** A keeper first flooded whenever no round followed the end of a link. Most links end while both hosts run: after a founding of 150 hosts, every count crossed the fleet.

**Test.** `TestImageIsStaleAlthoughItsNeighborsAreRestoredWithIt`, `TestEveryHostLearnsTheCountOfAFailedHostWithoutAQuorum`, and the model's rules `flood_own_count` and `flood_lost_count`. `TestCostOfChangeCountsDoesNotGrowWithTheFleet` required three frames for each change and no others. It now allows the floods, with a limit that does not depend on the fleet's size.

**Cost.** Simulated with `tools/simulate-space`, per host and second. No start was refused.

| Preset | Hosts | Seeds | Frames before | After | Bytes before | After |
|---|---|---|---|---|---|---|
| `fleet-split -fill 0.3` | 225 | 3 | 6.3 to 6.9 | 8.9 to 9.3 | 506 to 539 | 1,110 to 1,195 |
| The same | 900 | 1 | 5.7 | 6.2 | 451 | 492 |
| `mass-failure` | 225 | 3 | 13.8 to 14.1 | 16.5 to 17.3 | 2,180 to 2,663 | 2,839 to 3,434 |
