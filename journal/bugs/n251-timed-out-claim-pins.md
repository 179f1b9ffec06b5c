# N251: a static request that had timed out pinned its address at any later time

**Found by.** A model that read the fix of N245.

**Symptom.** A refill brought the address long after the request, and the host used it last, after a wait.

**Cause.** Only an adoption or the owner's refusal ended the registration for a pin.

**Fix.** It also ends 5 minutes after the latest request for that address.

**Test.** `TestClaimThatHasTimedOutPinsNothingAtAMuchLaterRefill`.

**Cost.** A grant that is over 5 minutes late brings an ordinary address. No container of this host has had it.
