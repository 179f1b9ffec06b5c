# N529: a duplicate behind a slow link stays connected while the ring changes

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** After false evidence, two containers have one address. With a round trip of 1.7 s to the owner, and other hosts moving static addresses, both were still connected after 60 s. Both hosts raise the conflict alarm. In the simulator the claimant discards over 30 proofs in 30 s, and acts once the ring is constant.

**Cause.** Each change of the replica calls `claimBack.scheduleRetry`, which sends the next claim within 600 ms. `Resolver.RecordClaim` then advances `claimedAt`, and `HandleProof` accepts only a proof that answers the latest claim. So no proof counts if the round trip and the owner's scan together take longer than that.

**Fix.** No event repeats a claim within 5 s, unless the lost addresses or their records have changed (`claims/claimback.go`). The rule for proofs is unchanged. Faster waves would have made the bug more frequent.

**Cost.** After a heal, a claim that was lost in the split can be repeated up to 5 s later than before. On a changing ring, a proof that takes over 5 s still never counts.

**Test.** `TestDuplicateBehindASlowLinkIsDisconnectedWhileTheRingChanges`, which was the expected failure.
