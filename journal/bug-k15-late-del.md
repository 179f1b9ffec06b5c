# K15: a late DEL detached a newer attachment

It was a known limit, recorded in the documents by the models that wrote the code. A DEL whose namespace was gone applied to the container's current attachment.

**Cause.** A path that no longer resolved counted as no namespace.

**Fix.** The entry keeps the path, which must be the attachment's. `/var/run` equals `/run`.

A DEL with an empty `CNI_NETNS`, or with a path that the new namespace has reused, still applies. It equals the current attachment's own DEL, which must be honoured.

**Test.** `TestDeleteOfAnotherNamespaceChangesNothing` and `TestEntryAppliesOnlyToItsNamespace`. The test harness used an invented path for "no namespace"; it now sends an empty `CNI_NETNS`.

**Cost.** If a scan recorded an imported container under another path, and its namespace is gone before the DEL, collection frees the address instead.
