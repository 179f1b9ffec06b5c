# N284: a static request was refused if only a relay reached the owner (partly open)

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has it too.

**Symptom.** Only the link between a host and the owner of a static address was cut. The request got `no_space`, unless that host had had a message from the owner in the last 5 s.

**Cause.** Without a reverse path, a claim only dialed.

**Fix.** A claim that has no answer after 600 ms is flooded once. One message serves all the waiting claims of a host. The static containers of dead hosts repeat their claims for as long as the fault lasts, so these floods have a bucket of their own, and postpone no search for space. An earlier attempt used the common bucket, and was not kept for that reason.

Among 1,800 hosts the bucket allows 10 floods at once and 5 a second. A claim that finds it full is sent once through a matchmaker of the owner. Every host can compute those, each has a standing link to the owner, and all releases forward such a message. The host omits this if the owner's machine has accepted its connection, because slow owners would otherwise turn an overload into dials to the matchmakers.

If the owner is in another site, the claim also goes once through the largest third site, by an open link if there is one. That covers a cut between two whole sites.

**Still open.** A claim that finds the bucket full until its deadline is refused if both relays are cut off too, or if the cut link has not timed out yet. Such a link equals one to a slow owner, whose claims must not become dials. Without a limit, the retries for dead owners would load every host of the fleet, as the searches did in [K28](k28-lasting-overload.md).

**Test.** `TestClaimWithoutARouteReachesItsOwnerThroughARelay`, `TestClaimsReachSeveralOwnersThroughAThirdSite` and `TestFloodedClaimsAreBoundedAndPostponeNoOtherFlood`. `TestClaimReachesItsOwnerThroughARelayAfterManyOthers`, `TestClaimReachesEveryOwnerAcrossOneCutLinkWithoutAFlood` and `TestClaimIsRelayedOnceAndNeverToASlowOwner` have a full bucket; that case has run only in the simulator. `TestClaimReachesItsOwnerThroughAThirdSiteAfterManyOthers` was the expected failure, and `TestClaimReachesItsOwnerAcrossANewCutAfterManyOthers` now is.

**Cost.** Such a start takes 0.6 s. Claims can add a quarter to the fleet's floods, and two dials each while the bucket is full. A daemon of an earlier release charges them to its common bucket.
