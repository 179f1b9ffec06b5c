# N27: a DEL for another namespace released the live allocation

A model acting as a tester found it. After a refused ADD, the runtime's DEL freed the running container's address if the runtime directory was full, the scan was restricted, or the daemon could not open the path.

**Cause.** Two paths dropped the namespace: the fallback sent a plain DELETE, and `removeUnobservableAddress` cleared it from the entry.

**Fix.** One rule, `attachment.Namespace.IsNamedBy`, serves the plugin and the daemon, and every path carries the namespace. The host's end of a veth pair records its namespace in its alias, so `ringlet-veth` decides before it deletes anything, even while the daemon is down.

Asking the daemon on every DEL was not chosen: a refused ADD and its DEL are most common while the daemon is down.

**Test.** `TestDeleteOfAnotherNamespaceChangesNothing`.

**Cost.** With a full runtime directory and a daemon older than the plugin, DEL fails with code 11 instead of releasing.
