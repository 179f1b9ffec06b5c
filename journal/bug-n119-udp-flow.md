# N119: an old UDP flow reached the next holder

A model acting as a tester found it. A client kept sending to a published port after its container's DEL.

**Cause.** The conntrack entry outlives its rule for as long as packets arrive.

**Fix.** After it has deleted the rules and the pair, `ringlet-veth` deletes every entry with one of the container's addresses as an endpoint.

**Test.** `TestDeleteEndsTheFlowsOfItsAddresses`.

**Cost.** Each DEL reads the host's conntrack table once. That was not measured on a large table. The kernel's dump filter needs Linux 5.8 and one pass for each direction and family.

**Later change.** That was slow and reset live connections, so the daemon now deletes the flows. See [N206](bug-n206-network-reload.md).
