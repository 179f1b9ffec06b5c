# N219: `reclaim` skipped a silent successor that had not joined (partly open)

**Found by.** A model that acted as a tester of the fix of K10, on real daemons.

**Symptom.** A host lost its state beside a running container, stayed `joining`, and was paused. Eight seconds later, `reclaim --destroyed` of its old identity succeeded, and the address was allocated again.

**Cause.** Nothing recorded a host that had not joined, so the fleet forgot it when its links timed out.

**Fix.** Each host remembers the peers without a row that have a member's name, endpoint or machine ID (`audit/joiners.go`), and reports them with its scan. The reclaim is refused while one is silent. An entry ends when the joiner gets a row, or the member is fenced or answers a later round.

The entries are in memory, so the bug remains once every peer of the joiner has restarted or is silent too. A successor that never had a link equals [K31](bug-k31-false-declaration.md).

**Alternatives.** Logging the entries would cover restarts. It needs a new kind of log entry, and was not tried.

**Test.** `TestReclaimWaitsForASuccessorThatHasNotJoined`, and the mutation `reclaim-ignores-silent-joiner`. `TestReclaimWaitsForAJoinerWhosePeersHaveAllRestarted` is the expected failure for the rest.

**Cost.** One optional field in a report. A joiner has no identity to declare, so if it is gone too, the reclaim needs `--skip-silent`. The campaign's operator always passes that flag.
