# N529: a duplicate behind a slow link stays connected while the ring changes (open)

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** After false evidence, two containers have one address. With a round trip of 1.7 s to the owner, and other hosts moving static addresses, both were still connected after 60 s. Both hosts raise the conflict alarm. In the simulator the claimant discards over 30 proofs in 30 s, and acts once the ring is constant.

**Cause.** Each change of the replica calls `claimBack.scheduleRetry`, which sends the next claim within 600 ms. `Resolver.RecordClaim` then advances `claimedAt`, and `HandleProof` accepts only a proof that answers the latest claim. So no proof counts if the round trip and the owner's scan together take longer than that.

**Next.** Keep the time of the first claim for each allocation and ring version, and accept a proof of any claim since. Check that rule in `model/duplicates` first, because a proof that is too old disconnects the only holder. Also retry early only if the claimed address has another owner. No fix has been tried.

**Test.** `TestDuplicateBehindASlowLinkIsDisconnectedWhileTheRingChanges` is expected to fail.
