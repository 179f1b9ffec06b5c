# N645: `reclaim` overlooked a container with a reserved address

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A container kept its address through `reserve`, and its host lost its state. `reclaim --destroyed` of the old identity succeeded beside it. `reserve` and `lookup --at` then reported the address as vacant.

**Cause.** The gate and the guard skip a reserved address without an allocation, because a reservation is how an operator declares a router.

**Fix.** An inspection also lists the reserved addresses that containers have without an allocation. `reclaim` and `recover` refuse if a successor of a declared host has one in that host's ranges. The other two wrong answers needed the accepted reclaim. Gating every such address was rejected: routers in containers would then claim their addresses, and block `leave` and the reclaim of any owner.

**Tests.** `TestReclaimRefusesBesideAReservedAddressOfTheSuccessor` and `TestRecoverRefusesBesideAReservedAddressOfTheSuccessor` fail without the fix. The tester's script passes.

**Cost.** A router's container on the successor must be stopped for that reclaim, if the lost identity owns its address.
