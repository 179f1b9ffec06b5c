# N659: the replacement of a duplicate link left its dialer without either

**Found by.** A model, when the fix of N626 changed the timing of `TestEachSideOfAnyCutStaysConnectedAndHeals`. It was seen only in the simulator.

**Symptom.** Two hosts had dialed each other. For under 50 ms one had no link to the other, which was the only link between two parts of the fleet.

**Cause.** The host that accepted the second link closed the first at once. That notice overtook its hello, which travels on the other connection.

**Fix.** It stops using the first link at once, but closes it only at the dialer's next frame on the second, or when that ends (`Table.replaceLink`).

**Test.** The case `size=10/seed=1` of that test failed without the fix.

**Cost.** The old connection stays open for one more round trip.
