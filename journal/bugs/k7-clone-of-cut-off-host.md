# K7: a clone booted while its original was cut off

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** The peers confirmed a clone with equal identifiers, and it allocated the same addresses as its cut-off original.

**Cause.** To the clone and its peers, that is a reboot with a new IP address.

**Fix.** Partial. The argument that no fix is possible fails in two parts:

- If the original has allocated or released anything between the image and the cut, its [change count](n41-snapshot-forgets-allocations.md) proves the clone stale.
- P42 requires that a host with a new address serves, but not from which space. So a host that is confirmed at a new endpoint [defers](k4-unseen-grant.md) the addresses on its disk for 6 hours.

That left the starts between the confirmation and the first grant, and a test of real daemons got 13 duplicates there. For 5 s after the confirmation, a start now waits for a grant, and takes a deferred address only at its timeout, so none is refused. The first version still gave 16 duplicates in a burst of 64 starts: the peers that the clone had emptied ordered its deferred addresses, and granted them back. So it also gives none away in those 5 s.

The test of real daemons then got its 13 duplicates again, without any wait. It copies the disk just after `init`, and the simulator gave the same result with an image that predates the adoption of the founder's range: nothing was deferred, and the clone adopted that range after its confirmation. The deferral now covers every range that the ring gives to the identity.

The deferrals of K4 have no such wait. They follow ordinary power failures, after which no host of a site may have an address that is not deferred.

**What remains, and why.** The clone of an idle original uses the shared addresses once it has no others, or after those 6 hours. In a second history the original is shut down at the time of the cut, and its disk boots with a new address. All inputs are equal, and there P3 requires that it serves its own space, and P7 that the space is usable.

It also uses them if no grant arrives within a start's timeout, or if a burst after the first 5 s outruns its grants.

A copy with its memory has the same inputs as a machine that was paused and moved, until it hears from a peer. P3 and P37 require that machine to answer at once, so both copies give out the same next address.

**Test.** `TestCloneUsesTheSpaceOfACutOffOriginalLast`, `verification/firstgrant_test.go`, and the mutation `clone-awaits-no-grant`. The remainders are the expected failures `TestCloneAllocatesNoDuplicateOnceNoOtherSpaceIsLeft` and `TestCopyWithMemoryAllocatesNoDuplicate`.

**Cost.** That of a deferral, for 6 hours after each reboot that changes a host's address. A restart of the daemon begins the 6 hours again. In the first 5 s, a start on such a host can take up to 1.5 s although it has free space, which narrows P3 as the verification before it does. A peer without any other donor is refused in that time.
