# N396: a refusal listed an address twice

**Found by.** A model that acted as a tester, as a lead. It was reproduced in the simulator.

**Symptom.** The refusal of `unreserve` named the same address on the same host twice.

**Cause.** A host reports an address once for each reason why it is unprotected.

**Fix.** The guard sorts each host's list and drops the repetitions, which covers `reclaim`, `recover` and the reports of older daemons too.

**Test.** `TestRefusalOfUnreserveListsEachAddressOnce`.

**Cost.** None.
