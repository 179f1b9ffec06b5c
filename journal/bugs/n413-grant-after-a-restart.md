# N413: a grant that follows its claimant's restart was not pinned

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** A static request timed out on a paused owner, and the claimant's daemon restarted before the grant arrived. An ordinary start got the address, and the repeated request failed. No address was used twice.

**Cause.** The fix of [N36](n36-late-grant-unpinned.md) registered the request only in memory, and a grant does not say what it answers.

**Failed attempt.** For 5 minutes after a restart, the host pinned every range of one address that it adopted. That passed the test below. But in a full block, an ordinary start that got the last free address then took 1.45 s instead of 1 ms (simulated), and the test of N36 failed. It was not committed.

**Options.**

| Option | Result |
|---|---|
| The owner marks the grant's record | No further sync. But the mark must be in the ring, because gossip delivers the grant after a restart. That changes the record, its hash and its compact encoding for one rare case. Not built. |
| Log the request, and send the claim without waiting for the sync | No added latency, but a crash during that sync keeps the bug. Not built. |
| Log the request, and hold the claim until that entry is durable | Built. |

**Fix.** The request is the hold `hold.Requested`. `Claims.Enqueue` logs it and raises the log's barrier, so no frame leaves the host before it is durable. The replay of an adoption pins the requested addresses itself. A refusal, and an adoption that is no answer, log a withdrawal first, so every prefix of the log pins the same addresses.

The old registration also expired after 5 minutes, so a grant from an owner that was paused for longer was not pinned. It could not simply last for ever: `TestClaimThatHasTimedOutPinsNothingAtAMuchLaterRefill` requires that a later refill pins nothing. Now the hold stays. After 5 minutes an adoption counts as its answer only if the host has requested every address of the adopted range, which is true of a claim's grant.

**Cost.** A static request for another host's address has one more sync on its own host, before the owner's and its own. Claims that are queued together share it. Ordinary requests, imports and static requests for an owned address log nothing new. A request that is never answered keeps 4 bytes in each snapshot.

**Second fix.** A grant that arrived over 5 minutes late, in one range with addresses that were not requested, was not pinned. The 5 minutes existed because a needless pin lasted for ever. Now that [pins expire](n247-unreserve-keeps-pins.md), a request counts for as long as a pin does: 24 hours. `TestLateGrantIsPinnedInsideALargerRange` shows it, and the test of the much later refill waits a day instead of 6 minutes. From cluster version 6 the owner also [marks the grant](../pins.md), which is the first option above, so its lateness no longer matters.

**Third fix.** The two log entries were written only from cluster version 5, because 4c224661 cannot read them. So at version 4 a restart still forgot the request. That release is no rollback target any more, and 6a547762 reads the entries at any version, so the condition is deleted. The cost is that 4c224661 refuses the log of a host that has made such a request. The test of version 5 now also runs at version 4, where its former expected failure showed the bug.

**Limits.** If a round has suspended the owner, its grant is void: the claimant adopts nothing, and the address goes to whichever host takes it over. As before, a pinned address goes to an ordinary start that no reachable host can serve otherwise.

**Tests.** `TestAddressThatIsGrantedAfterItsClaimantHasRestartedIsPinned`, `TestStaticClaimReachesNoOwnerBeforeItIsDurable` and `TestEveryPrefixOfTheLogPinsOnlyTheAnswersToRequests`. On real daemons, `TestGrantAfterARestartOfItsClaimantWaitsForTheRepeatedRequest` failed 4 of 4 runs without the fix. Its first form passed without it, because packing uses a range of one address last anyway. `TestHostWithAnUnansweredClaimRollsBackAtVersion4` rolls back to 6a547762 with such an entry; it used to roll back to 4c224661. The mutations `claim-not-logged`, `claim-overtakes-its-log-entry` and `late-grant-not-pinned` each remove one part of the fix.
