# N342: an interrupted `unreserve` took effect after a later `reserve`

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** The coordinating voter was killed between its proposal and the decision, so `unreserve` failed. Within a second, `reserve` of that CIDR succeeded on another host. The reservation then ended, and containers got its addresses. A random campaign showed the reverse just after a heal: a `reserve` whose daemon had died 26 s earlier undid an `unreserve`.

**Cause.** A command whose change was already in the local plan only exchanged decided plans. It missed a value that a voter had accepted, and a proposal in transit. Their base revision did not stop them, because the later command made no revision. A daemon also repeated a cancelled command's proposal for 15 s, each time on the newest revision.

**Fix.** From cluster version 4, each `reserve` and `unreserve` sends a random token, and succeeds only after a revision has listed it. That revision is newer than the base of every earlier proposal. A revision lists up to 1,024 tokens, so concurrent commands share a round. At every version, a daemon checks its caller's connection before each proposal.

**Rejected.** Voters could report their undecided values, but an unreachable voter may hold the only copy. Waiting for any new revision fails on an outdated host, for which the base of the earlier proposal is new.

**Other commands.** Blocks, IPv6, the cluster version, the end of an import and a reclaim have no opposite command.

**Tests.** `TestInterruptedUnreserveDoesNotUndoALaterReserve` and the others in its file, the model `plan-commands`, an invariant of the campaign, and the mutations `reservation-command-without-revision`, `any-revision-completes-request` and `canceled-change-is-retried`.

**Cost.** A repeated command takes one round of the deciding site. Without that site's quorum, it fails up to 15 s later than before. The plan and the proposal each have one more field.

**Docker.** The driver accepted an `--aux-address` that the local plan reserved without running a command, so an `unreserve` that was still under way could end that reservation. The first such address of a network now waits for a revision of its own (`TestAuxiliaryAddressStaysReservedAfterAnInterruptedUnreserve`). That costs one round per network, or 15 s on a host that cannot reach the deciding site.

**Still open.** Below cluster version 4, a voter may run a release that starts no round for a change that is in effect. `TestReserveOutlastsAnInterruptedUnreserveBelowVersion4` is expected to fail.

If that wait fails, the driver still accepts the address. A cut-off host has the same inputs with and without an undecided `unreserve`, so its only alternative is to refuse always. A new host could then start no container on that network for a whole split, which is worse than this bug. `TestAuxiliaryAddressStaysReservedIfNoVoterAnswersItsRequest` is expected to fail.

**Narrowed.** No cluster runs below version 4 now ([minimum cluster version](../minimum-cluster-version.md)), so only the case of the Docker driver remains.

**A further attempt.** The driver now requests its revision also in the 30 s after an unanswered check ([N414](n414-reserved-auxiliary-address-in-use.md)).

**Reserving again after the heal.** The driver now remembers each address that it has accepted without a revision, repeats its request until a voter answers, and then reserves those that the plan lacks (`docker/unconfirmed.go`). If a container has one by then, it logs an error. So the reservation is no longer lost for good, which the expected failure now requires. That also covers an `unreserve` that was decided during the split: a connected host would have reserved the address too. It costs such a host one request every 20 s during the split. A restart of its daemon forgets the addresses.

**Why the rest has no fix.** The address is unreserved from the decision until that renewal. The side with the quorum decides the `unreserve`, and may allocate the address during the split, with the same inputs whether or not the cut-off host has created a network. So only a refusal on every cut-off host prevents the duplicate.

**A restart during the split.** The renewal only shortens that time, and a restart of the daemon still ends it. Rebuilding its list from Docker's networks was not built: Docker does not record whether a voter answered, so every start of the daemon would undo a deliberate `unreserve`.
