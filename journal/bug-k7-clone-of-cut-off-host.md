# K7: a clone booted while its original was cut off

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** The peers confirmed a clone with equal identifiers, and it allocated the same addresses as its cut-off original.

**Cause.** To the clone and its peers, that is a reboot with a new IP address.

**Fix.** Partial. The argument that no fix is possible fails in two parts:

- If the original has allocated or released anything between the image and the cut, its [change count](bug-n41-snapshot-forgets-allocations.md) proves the clone stale.
- P42 requires that a host with a new address serves, but not from which space. So a host that is confirmed at a new endpoint [defers](bug-k4-unseen-grant.md) the addresses on its disk for 6 hours.

**What remains, and why.** The clone of an idle original uses the shared addresses once it has no others, or after those 6 hours. In a second history the original is shut down at the time of the cut, and its disk boots with a new address. All inputs are equal, and there P3 requires that it serves its own space, and P7 that the space is usable.

It also has no others between its confirmation and its first grant, because no start waits while a deferred address is free. `TestInheritedAddressesStayWithASilentOriginal` got 13 duplicates once on a busy machine, apparently in that window, and its set-up now waits for the grant. Letting those first starts wait for it was not tried.

A copy with its memory has the same inputs as a machine that was paused and moved, until it hears from a peer. P3 and P37 require that machine to answer at once, so both copies give out the same next address.

**Test.** `TestCloneUsesTheSpaceOfACutOffOriginalLast`. The remainders are the expected failures `TestCloneAllocatesNoDuplicateOnceNoOtherSpaceIsLeft`, `TestCloneAllocatesNoDuplicateBeforeItsFirstGrant` and `TestCopyWithMemoryAllocatesNoDuplicate`.

**Cost.** That of a deferral, for 6 hours after each reboot that changes a host's address. A restart of the daemon begins the 6 hours again.
