# N49: an abandoned request took its static address

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A caller gave up and sent DELETE. The next request for the address got 409.

**Cause.** The first request stayed queued, took the granted address, and was rolled back only after the second had failed.

**Fix.** A queued request assigns through its `Guard`, which applies the checks of the direct path: the caller is connected, and no release has superseded it. This covers the queue for any address too, where a crash could have kept such an allocation after its DELETE.

**Test.** `TestReleasedClaimLeavesItsAddressToTheNext`.

**Cost.** One system call per served waiter.
