# N329: an outdated unowned entry sent a static address to a dead host

**Found by.** A model that acted as a tester, on real daemons. The fixes of [N294](n294-inherited-addresses-reissued.md) and N300 had caused it.

**Symptom.** An interface had another host's static address by mistake during one round. Long after its removal, that interface's host died. The owner transferred the address to it at the next release, and the container could not restart.

**Cause.** A host requested a round when it came to own a listed address, but not when the address passed its gate.

**Fix.** Each scan also compares the list. Below cluster version 4, where a coordinator may ignore it, the host requests a round until it has answered one.

**Test.** `TestGatedAddressStaysListedUntilAScanHasPassedIt`.

**Cost.** One round when a listed address ends. A host that goes silent before that round still gets the address, because its peers have the same messages as if its interface still had it. `TestStaticAddressStaysIfItsListedHolderNoLongerHasIt` is expected to fail.
