# N249: a release during a static request lost the pin

**Found by.** A model that read the code.

**Symptom.** If a DELETE came directly after the assignment, the released address was ordinary, and any start could take it.

**Cause.** The assignment removed the previous pin, and a second call added the new one. That call did nothing once the allocation was gone.

**Fix.** `Allocator.ClaimAndPin` does both under one lock, for a local address and for one from a peer. It replaces `PinAddress`.

**Test.** `TestReleaseDirectlyAfterAClaimKeepsThePin`.

**Cost.** None.
