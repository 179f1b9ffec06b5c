# N135: a refused leave had given the host's space away

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `leave` failed for lack of a quorum, and the host's static address already belonged to a peer.

**Cause.** The drain ran before the poll of the voters.

**Fix.** The host drains only after the poll and after its replacement as a voter. Only a fault during the drain itself can still leave it with less space.

**Test.** `TestRefusedLeaveKeepsTheSpace`. A failed drain is now too rare for the fixed schedules, so `TestIsolatedHostKeepsItsSpace` causes one, and the list of rare paths no longer has it.

**Cost.** None.
