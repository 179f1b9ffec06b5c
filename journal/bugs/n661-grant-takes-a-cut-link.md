# N661: the grant for a flooded claim took a cut link

**Found by.** A model, when the fix of N626 moved the gossip's root in `TestClaimsReachSeveralOwnersThroughAThirdSite`. It was seen only in the simulator.

**Symptom.** In the first seconds of a cut between two sites, a static request was refused although its claim had reached the owner through a third site.

**Cause.** A host preferred its own link to a message's target over the reverse path, also while that link was cut and had not timed out. The test had passed because the gossip's tree happened to carry the grant around the cut.

**Fix.** A claim is flooded only after its direct attempt has failed. So while a host's newest message is such a flood, the reverse path takes precedence over a link to it.

**Test.** The cases `0s` and `2s` of that test failed without the fix.

**Cost.** Messages to such a claimant can take a relay although its link works, until its next message.
