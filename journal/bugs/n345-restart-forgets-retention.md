# N345: a restart let an address move with its port mapping

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it.

**Symptom.** `portmap` kept failing for a container that had ended without a DEL. After a restart of the daemon, another host got the address, and the old published port led to its next holder.

**Cause.** The daemon derived the addresses that wait for `portmap` from the replayed releases. After a compaction, or after a later local holder, the log no longer names that container. The wait also ended whenever the plugin succeeded, although the plugin keeps the mapping of a container that still has its interface.

**Fix.** Before its node starts, the daemon retains the address of every record in the runtime directory that has no allocation. The wait ends only with the record, or when a listing shows no mapping.

**Tests.** `TestAddressStaysOnItsHostAfterARestartWhoseLogOmitsItsContainer` and `TestRetentionOutlastsARemovalThatKeepsItsRecord`. The model `retention` and six mutations cover the rules. The simulator has no firewall, so no campaign does.

**Cost.** One listing of a directory at each start. With `scan = "off"`, the released address of a running container with a published port stays on its host until that container ends.
