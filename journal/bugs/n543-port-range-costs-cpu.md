# N543: a large range of ports cost CPU time

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** Beside a container with 16,384 ports, an idle daemon used up to half a core, and another container's ADD took a second.

**Cause.** The repair listed and rebuilt one rule for each port every 2 s, and a change of a UDP port listed them all to select the stale flows.

**Fix.** The repair compares a checksum of the record with the jump's comment, and lists nothing while nftables has had no commit. The plugin selects the stale flows by its own old and new mappings. See [the design](../port-chains.md).

**Tests.** `TestRepairWithoutDamageDoesNotGrowWithAPortRange` and `TestIdleRepairListsNoRuleUntilSomethingChanges`.
