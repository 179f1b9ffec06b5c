# N39: a collected container's port led to the next holder

A model acting as a tester found it. After CNI GC or collection, the host's port reached a container that published none.

**Cause.** Only DEL ran `portmap`.

**Fix.** ADD records each attachment with published ports in the runtime directory. GC removes its mappings, and so does an ADD that gets its address. Every 5 s the daemon looks for records whose veth pair is gone, and runs the plugin in the recorded environment, from the host's root directory if it runs in a pod.

The daemon has no record for a container of an older plugin, for one that started with a full runtime directory, or for `portmap` as its own entry of a chain. Those need a DEL or, in the first two cases, a CNI GC.

**Test.** `TestPortMappingsEndWithoutADelete`.

**Cost.** Each ADD lists the records.

**Second fix, for a chained `portmap`.** Each ADD of either plugin leaves a file that its DEL removes. For a file without an allocation, the daemon runs the plugin, which locks the ID, confirms that it has neither an allocation nor an interface, and sends `portmap` a DEL. That covers collection, CNI GC and `ringlet release` in one rule. The tests are `TestChainedPortMappingEndsWithItsAllocation` and `TestDaemonRemovesTheChainedPortMappingsOfGoneContainersOnly`. It costs one small file in the runtime directory per container.

The daemon looks only every 5 s, so an ADD that finds another ID's file for its address does the same at once (`TestChainedPortMappingEndsBeforeAnImmediateReuse`). Each ADD and DEL therefore lists the files.

A reviewing model saw that one failure of `portmap` ended the attempts, and that flows outlived the mapping. The daemon now tries for 10 minutes, and a success deletes the IPv4 flows (`TestFailedRemovalOfAChainedMappingIsRepeatedAndEndsItsFlows`).

**Third fix, for a move.** A static address could reach another host up to 5 s before its mapping ended. A scan that is about to pass an address with such a file now runs the plugin first, and waits up to 0.5 s for it (`TestPortMappingEndsBeforeItsAddressMovesToAnotherHost`). That costs such a move the run of `portmap`, about 0.25 s on a busy machine, and delays the other addresses of that scan as long.

**Fourth fix, for a slow or failing `portmap`.** A longer wait would fail other requests. Keeping the address gated would refuse local starts too, although a local ADD removes the mapping itself. So the address passes the gate, but the host gives it to no other until the removal has succeeded, or has failed without finding a rule. That also holds after a restart, and with `scan = "off"`. A move or a `leave` is refused meanwhile. After 30 failures in about 10 minutes, the daemon gives up, as before.

The tests are `TestPortMappingEndsBeforeItsAddressMovesAlthoughPortmapIsSlow` and `TestAddressStaysOnItsHostOnlyWhileAMappingLeadsToIt`. They replace one that required the move to succeed while `portmap` hung.

**Fifth fix.** The daemon gives up only if no working listing shows the mapping, so a broken `portmap` can now prevent a `leave` until it is repaired or the rule is deleted (`TestFailedRemovalsEndOnlyWithoutAListedMapping`). The daemon also writes the missing record of an attachment within 10 s, with the environment of another attachment of that network (`TestPortMappingOfAnOlderPluginEndsBesideANewerAttachment`). That costs one file lookup for each container every 5 s.

**Sixth fix.** That wait had no time limit. After the 30th failure, the plugin now deletes the container's listed rules itself, under the same lock and checks. That takes about 10 minutes, or 30 if `portmap` hangs. It is not the first choice, because only `portmap` knows the rules of its later releases. The tests are `TestListedMappingIsDeletedWithoutPortmapAfterItsLastFailure` and `TestPluginDeletesOnlyTheMappingsOfAGoneContainerWithoutPortmap`.

**What those left.** Without a record, the daemon knew neither the runtime's plugin directory nor its environment. It gave up on a firewall that could not be listed for 10 minutes, and a local holder got the address while `portmap` failed.

**The fix at the cause** replaces all six. The daemon finds mappings by their address in the kernel, needs no record, and holds the address until they are gone: see [cleanup-queue.md](../cleanup-queue.md) and [port-mappings.md](../port-mappings.md). The tests are `TestNoMappingLeadsToTheNextHolderOfAnAddress`, for each of four kinds of rule, `TestAddressStaysOnItsHostWhileIPTablesFails` and `TestAddressStaysOnItsHostAfterARestart`. The tests of the records went with them.

**Limits.** Rules that neither Ringlet nor `portmap` made are the operator's. The limit of [N119](n119-udp-flow.md) applies too.

## A restored firewall

A model that audited the limits found the last case: a restore of a saved firewall brings back a rule of `portmap` after its address has left the quarantine. It then led to each next holder, until that address was next released here.

**Fix.** Each repair also lists `portmap`'s mappings into the blocks. It removes one if a CNI container with another ID than the rule's comment has the address. For an address without a local allocation, it first requests an exhaustive scan, and removes the rule if that does not find the address. It selects the rules by their container's chain or comment, so it needs no hold to spare those of a next holder. It then deletes the translated UDP flows to the address. Nothing is removed during an import.

**Rejected.** The name of the container's chain is a hash of the network and the ID, and would have saved decoding the comments. But a container can be imported under another network's name, and would lose its ports.

**Test.** `TestRestoredFirewallLosesTheMappingsOfGoneContainers`, for the three backends.

**Cost.** Eight more dumps every 2 or 5 s, which are empty without `portmap`, one for each of its containers, and a read of the legacy table `nat` if that exists.

**What remains.** The rule works until the next repair, or the one after the scan, and a TCP connection from that time goes on. Nothing can precede another program's commit. A local holder that is no CNI container may have run `portmap` under any ID, so that rule stays. So does one to a reserved address, or to an unallocated one under a restricted scan or [beside an unknown sandbox](n672-audit-deletes-sandbox-port.md). `TestRestoredMappingDoesNotLeadToAHolderWithoutCNI` is the expected failure.
