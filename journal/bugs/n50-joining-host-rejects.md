# N50: a joining host answered 400

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A request for an address of an added block, or an IPv6 one, got the permanent error 400 on a host that had not joined.

**Cause.** The host judged the address by its configured block.

**Fix.** While the allocator is closed, an address outside the local plan gets `not_ready`. The first version answered at once, so a client used up its retries within the join; the request now waits up to 1.2 s, like any other.

**Test.** `TestAddressOutsideThePlanIsNotReadyBeforeTheHostServes`.

**Cost.** A wrong address gets its 400 only once the host serves.
