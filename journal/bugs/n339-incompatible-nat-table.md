# N339: a NAT table with a native rule counted as having no port mapping

**Found by.** A model that acted as a tester. It was a gap in the fix of [N324](n324-unpublished-addresses-wait.md).

**Symptom.** After `nft` had added a rule to the table `ip nat`, a gone container's address moved at once, and its old port led to the next holder.

**Cause.** `iptables-save` then prints only a comment, and succeeds.

**Fix.** The plugin lists `portmap`'s chains one by one in that case. The address stays on its host, and `status` says so. If that rule also breaks `portmap` for 10 minutes, the mapping remains, as [N39](n39-stale-port-mapping.md) describes.

**Rejected.** Treating the comment as an error would also retain addresses without a port on every host with a native NAT table.

**Test.** `TestPortMappingIsListedInATableWithANativeRule`.

**Cost.** On such a host, each listing runs one more process per published container.
