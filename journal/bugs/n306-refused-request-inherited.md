# N306: a request that a stale state refused was inherited

**Found by.** A model that acted as a tester of the fix of [N217](n217-clone-displaces-original.md), on real daemons.

**Symptom.** A state proved stale while requests waited for their sync. They got `not_ready`, but the next identity listed their allocations, and a retry got `address_in_use`.

**Cause.** The inheritance copied every allocation, and the rollback changed only the archived state.

**Fix.** A request checks for a stale state under the rollback table's mutex, and records there that it may report its allocation. The inheritance omits the new allocations of all other running requests (`request/inheritance.go`).

**Test.** `TestRequestThatAStaleStateRefusesIsNotInherited`.

**Cost.** Each allocation takes that mutex once more.
