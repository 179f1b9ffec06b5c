# N582: pods that returned together got other addresses

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** After a power loss, 142 and 126 of 250 pods got another address, although their former one was free.

**Cause.** The DEL of the old sandbox gated the address, and the ADD gave up after 500 ms. In a burst the next scan takes longer.

**Fix.** The former holder takes a [vacant address](../former-addresses.md#the-missing-rule) out of the gate without a scan. A scan that has begun earlier no longer queues the deletion of that address's conntrack entries, which would by then be the new pod's.

**Test.** `TestReturningContainerNeedsNoSecondScan`; `TestReturningContainerDoesNotGetAnAddressThatMayBeInUse` has the limits. In the tester's script, 0 of 250 get another address.

**Cost.** A port mapping that a saved firewall has restored, and that no DEL removes, stays until the returned container releases the address. An allocation without a recorded namespace, such as a virtual machine's, still waits at most 500 ms.
