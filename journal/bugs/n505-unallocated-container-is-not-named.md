# N505: `reserve` and `pool add` omitted a container without an allocation

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A migration's input lacked a running container. Both commands succeeded for its CIDR and named nobody.

**Cause.** An owner's confirmation listed only allocations.

**Fix.** It also lists the owner's addresses that its scan has found on an interface. They have no ID, and do not prevent `pool remove` or a Docker `--aux-address`.

**Not changed.** `check` accepts a reserved address on an interface, because a reservation is how an operator declares one.

**Test.** `TestPlanChangeNamesAContainerWithoutAnAllocation`.

**Cost.** None.
