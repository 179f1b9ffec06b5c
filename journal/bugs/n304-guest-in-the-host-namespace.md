# N304: a guest that was allocated with the host's namespace was never probed

**Found by.** A model that acted as a tester, with an ARP responder on a tap interface.

**Symptom.** `ringlet-ipam` had the host's namespace as `CNI_NETNS`, as in [N167](n167-host-namespace.md). The address was released while its guest ran, and a container got it.

**Cause.** Only addresses without a recorded namespace were probed, and the host's namespace never counts as a sandbox.

**Fix.** The allocator knows the daemon's namespace, and treats a holder that is recorded with it like one without a namespace. So the rules for paused guests and restarts apply too.

**Test.** `TestReleasedAddressOfAGuestWithTheHostsNamespaceStaysGated`.

**Cost.** Such a release waits for the probes and the search for holders, like one through the API.
