# N333: a port mapping stayed after a successful DEL of portmap

**Found by.** A model that acted as a tester. It was a gap in the fix of [N321](n321-failing-iptables.md).

**Symptom.** `iptables` was briefly absent while `ip6tables` worked. The gone container's port then led to the address's next holder, and nothing retried.

**Cause.** `portmap` skips a family whose program fails, and succeeds. The plugin then deleted its record.

**Fix.** The record stays until a working listing shows that no mapping of the container leads to its addresses.

**Test.** `TestRemovalIsRepeatedIfPortmapSucceedsWithoutEffect`.

**Cost.** One more dump of the NAT table for each attachment that ends without a DEL.
