# N266: the refusal of one static request cancelled the pin of another

**Found by.** A model that acted as a tester, on real daemons. The fix of N245 had caused it.

**Symptom.** Two requests for one address overlapped. The first was refused, and the second timed out before its grant. An ordinary start then got the address.

**Cause.** A refusal removed the address's registration for a pin, whichever request had made it.

**Fix.** A request can cancel the registration only while it is the latest one for that address.

**Test.** `TestRefusalOfAnEarlierClaimKeepsThePinOfALaterOne`.

**Cost.** None.
