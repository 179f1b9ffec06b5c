# N270: an imported virtual IP lost its route after a failover

**Found by.** A model that acted as a tester. The second fix of [N187](n187-shared-gateway.md) had caused it.

**Symptom.** The address moved to another host and back. Every host withdrew its route for good, while `check` passed.

**Cause.** The second host took the owner's allocation `interface/ADDRESS` as proof that both had the address, and reserved it. The owner's answer does not say whether its interface still has it.

**Fix.** That reservation is static, so the route stays, and follows the address after its release.

**Not attempted.** An answer that reports the owner's latest scan needs a protocol change, and that scan can predate the failover.

**Test.** `TestImportedAddressThatMovesToAnotherHostStaysRoutable`.

**Cost.** Below cluster version 4, a part of N187 is open again: the reservation stops neither a request that names the gateway nor an early `unreserve`. No release has had either protection. A reservation of a network around the address needs an `unreserve` of it first.
