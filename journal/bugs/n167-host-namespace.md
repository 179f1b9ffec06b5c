# N167: an allocation in the host's namespace was collected

A model acting as a tester found it. It was that of a virtual machine, whose address no interface shows.

**Cause.** That namespace counted neither as alive nor as unknown.

**Fix.** The kernel shows such a container to be gone only after a reboot. A runtime that stops listing it still frees it.

**Test.** `TestAllocationInTheHostNamespaceLastsUntilAReboot`.

**Cost.** None.
