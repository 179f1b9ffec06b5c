# N204: a private network cancelled a Docker release

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** An allocation stayed until collection if an unrelated container had its address on a private bridge.

**Cause.** The fix of N65 counted the private addresses of every namespace.

**Fix.** A private address counts only in the holder's namespace. If that is not yet recorded, it counts unless Docker has no endpoint with the address.

**Test.** `TestPrivateAddressOfAnotherContainerCancelsNoDockerRelease`.

**Cost.** One question to Docker in the second case.
