# N546: an old flow follows a moved address (open)

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After a static move, the next holder on another host received 8 to 30 datagrams of the previous holder's masqueraded stream.

**Cause.** Only a local request waits for the deletion of an address's conntrack entries. After a grant, they go within 100 ms plus a dump, or later if the daemon stops.

**Status.** Open; no fix was attempted. The grant should wait for the deletion of the listed flows. A plain hold would delay each move by the flows' retention, up to 20 s, so the request for the address must trigger the deletion.

**Test.** `TestAddressLeavesTheHostOnlyAfterItsFlows` is an expected failure.

**To avoid it.** Wait 20 s before another host requests the address.
