# N543: a large range of ports costs CPU time

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** Beside a container with 16,384 ports, an idle daemon used up to half a core, and another container's ADD took a second.

**Cause.** The repair lists and rebuilds one rule for each port every 2 s, and a change of a UDP port lists them all to select the stale flows. No fix was tried; [N539](n539-delete-burst-with-ports.md) has the options.

**Test.** `TestRepairWithoutDamageDoesNotGrowWithAPortRange` is an expected failure. It counts the repair's heap allocations.
