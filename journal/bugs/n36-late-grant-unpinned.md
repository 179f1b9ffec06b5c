# N36: a late grant lost its pin

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A static request timed out while the owner was paused. The grant arrived afterwards, and the next ordinary start got the address.

**Cause.** Only a successful request pinned its address.

**Fix.** A claim registers the address with `PinOnAdoption` before it asks the owner. `Adopt` then pins it under the allocator's mutex, and logs the pin.

**Test.** `TestAddressThatIsGrantedAfterItsClaimHasTimedOutIsPinned`.

**Cost.** An address that was requested in vain may be pinned if it reaches the host later. [N413](n413-grant-after-a-restart.md) made the registration durable.
