# N206: `podman network reload` reset connections

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** A masqueraded TCP connection of a running container was reset after the DEL and ADD of a reload.

**Cause.** The fix of N119 deleted the flows at DEL, whoever got the address next.

**Fix.** The daemon deletes them instead. It remembers the last ID of each address that passes the gate. It deletes the flows before it answers a request of another ID, within about 0.1 s after the address has moved to another host, or else in a batch after 10 to 20 s. The plugin still deletes flows after it has removed mappings that had no DEL.

**Alternatives.** Deleting in the scan of the gate would have reset a reload too, since its ADD needs that scan.

**Test.** `TestFlowsEndOnlyWhenAnotherContainerGetsTheAddress`, `TestFlowsEndWhenTheAddressMovesToAnotherHost` and `TestFlowsOfAFreeAddressEnd`.

**Cost.** A start that reuses an address within 20 s waits for one read of the table, at most 1 s. No flows are deleted with `scan = "off"`, for an allocation without a recorded namespace, or if the log is compacted and the daemon restarts within those 20 s. [N119](n119-udp-flow.md) has since narrowed these cases.
