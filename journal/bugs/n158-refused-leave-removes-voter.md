# N158: after a refused leave, the host did not vote again

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A site of five kept four voters, and lost its quorum when two hosts failed.

**Cause.** The refusal requested no round.

**Fix.** The host requests the next two rounds of its domain, which make it a voter again.

**Test.** `TestHostVotesAgainAfterARefusedLeave`.

**Cost.** Two rounds for each such refusal.
