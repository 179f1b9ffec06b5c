# N508: an abandoned request made the next one for its ID fail

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A caller gave up during a slow sync, and asked for another pool. It got `address_in_use` for an allocation that was then rolled back. A request for another address failed alike.

**Cause.** The rollback waits for the last running request of an ID, so the second request saw the first one's allocation.

**Fix.** A request that meets such an allocation rolls it back first, unless a caller has been told about it, or still can be.

**Test.** `TestAbandonedRequestDoesNotKeepItsIDFromAnotherAddress`.

**Cost.** One allocation of 8 bytes for each request.
