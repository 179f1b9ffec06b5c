# N219: `reclaim` skipped a silent successor that had not joined (partly open)

**Found by.** A model that acted as a tester of the fix of K10, on real daemons.

**Symptom.** A host lost its state beside a running container, stayed `joining`, and was paused. Eight seconds later, `reclaim --destroyed` of its old identity succeeded, and the address was allocated again.

**Cause.** Nothing recorded a host that had not joined, so the fleet forgot it when its links timed out.

**Fix.** Each host remembers the peers without a row that have a member's name, endpoint or machine ID (`protocol/joiners`), and reports them with its scan. The reclaim is refused while one is silent. An entry ends when the joiner gets a row, or the member is fenced or [answers a probe](n296-joiner-outdated-epoch.md).

The first fix kept the entries in memory, so the bug remained once every peer of the joiner had restarted or was silent too. From cluster version 4 they are in the log, and a peer floods one that is 20 to 40 ms old.

That delay was first 1 to 2 s, to spare every host a sync for each ordinary reinstallation. A simulated fleet of 300 hosts showed little saving. With 100 reinstalled at once, all served after 1.56 to 1.60 s with the long delay, and 1.38 to 1.62 s with the short one, in three seeds each. One other host's log then had 202 to 211 entries of the node's own kinds, and 223 to 227.

**What remains.** The joiner and all its peers go silent before that flood. The other hosts have then received nothing that depends on the joiner, which equals [K31](k31-false-declaration.md). The same holds if they are cut off together from the start.

**The other kinds of evidence.** `recover` waits for every machine of its inventory, so also for a joiner's: `TestRecoveryWaitsForASuccessorThatHasNotJoined`. The fence hook reports on machines and runs no scan. Its report that the joiner's machine is destroyed would be false evidence.

**Tests.** `TestReclaimWaitsForASuccessorThatHasNotJoined`, `TestReclaimWaitsForAJoinerWhosePeersHaveAllRestarted`, `TestReclaimWaitsForAJoinerWhosePeersAreSilentToo`, and three mutations. `TestReclaimWaitsForAJoinerThatIsCutOffWithItsPeersAtOnce` is the expected failure.

**Cost.** One optional field in a report, one kind of message and one kind of log entry. A joiner has no identity to declare, so if it is gone too, the reclaim needs `--skip-silent`. The campaign's operator always passes that flag.
