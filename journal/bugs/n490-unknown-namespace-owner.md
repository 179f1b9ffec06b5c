# N490: an unprivileged process took the free addresses of the fleet

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A process without capabilities kept a private namespace alive by a socket, with 250 addresses of the block on a tunnel to the host. The gate claimed them all, and other hosts refused starts.

**Cause.** A tap or a tunnel counts as connected only in a namespace of the host's user namespace. The index stored the opposite fact, `isUnprivileged`, and set it only for namespaces that it had opened. One that it knew by its peer ID alone, or that it could not index, was trusted. A failed read of both owners also compared equal.

**Fix.** The field is `isHostOwned`, which only the kernel's answer to `NS_GET_USERNS` sets. A failed read fails the scan instead.

**Test.** `TestScanTrustsNoNamespaceThatItKnowsOnlyByItsPeerID`.

**Cost.** A namespace of root that only a socket keeps alive no longer protects an address on a tap, on a tunnel or on a private interface. An address on a veth pair to the host, or on a macvlan interface, counts as before.
