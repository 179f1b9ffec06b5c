# N415: a cut-off host failed concurrent creations of Docker networks

**Found by.** A model that acted as a tester of the fix of [N342](n342-interrupted-unreserve.md), with a real dockerd.

**Symptom.** Of four networks with one subnet and a reserved `--aux-address`, two failed after 20 s.

**Cause.** That fix made each wait 15 s for the voters, while it blocked the others.

**Fix.** After one check has had no answer, the daemon skips the checks of reserved addresses for 30 s.

**Test.** `TestOnlyOneNetworkWaitsForVotersThatDoNotAnswer`, and the tester's script.

**Cost.** The open cases of N342 and [N414](n414-reserved-auxiliary-address-in-use.md) last for those 30 s.
