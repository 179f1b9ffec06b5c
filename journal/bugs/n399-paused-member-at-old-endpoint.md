# N399: a paused member at a host's previous endpoint blocked that host (narrowed)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A member got the IP address of a host that was off, and was then paused. The host booted with a new address, and refused every request until the pause ended.

**Cause.** A process that accepts a connection at the previous endpoint and does not answer may be the host's paused original.

**Fix.** The host does not wait for that probe if another member of its domain has answered a round at that endpoint since its own last answer. It still defers its addresses.

**What remains, and why.** The paused process is no such member: no round has recorded it there, or it belongs to another domain, whose epochs cannot be compared with the host's. A clone of a paused original then sees the same tables and the same silence. `TestRebootDoesNotWaitForAPausedHostThatNoRoundHasRecordedAtThePreviousEndpoint` is the expected failure.

**Tests.** `TestPausedMemberThatHasTakenThePreviousEndpointDelaysNoReboot`, `TestCloneWaitsForAPausedOriginalAtTheEndpointOfAnEarlierMember`, the mutation `earlier-member-ends-clone-probe`, and the tester's script.

**Cost.** An original that takes its endpoint back from that member, and is paused before it answers a round, does not stop its clone. That is a case of [K7](k7-clone-of-cut-off-host.md).

**Considered and rejected.** Asking a peer who has the endpoint now does not help in the expected failure: the daemon there is paused before it has opened a link, so no host has seen it. Trusting another site's row, or a peer's memory of a link, gives no order between that member and the original. `TestCloneWaitsForAPausedOriginalAtTheEndpointOfAnEarlierMember` is the case in which the original came later, and its clone must wait. Neither was built.
