# N314: `leave` freed a virtual IP that its host still had

**Found by.** A model that acted as a tester. The fix of [N292](n292-shared-gateway-after-release.md) had caused it.

**Symptom.** In a migrated cluster, a host left with a statically reserved address on its interface. A request that named the address then got it.

**Cause.** Any static reservation of one address counted as that of a shared gateway. Without the mark of cluster version 4 it refuses no request, and no other host claimed the address back.

**Fix.** An owner can leave with the address only if the reservation has that mark.

**Tests.** `TestHostCannotLeaveWithAReservedVirtualIP`, the mutation `leave-frees-virtual-ip`, and the tester's script.

**Cost.** The owner of a shared gateway without the mark must remove it from its interface before `leave`. That part of N292 is open again.
