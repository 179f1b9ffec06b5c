# K15: a late DEL detached a newer attachment

It was a known limit, recorded in the documents by the models that wrote the code. A DEL whose namespace was gone applied to the container's current attachment.

**Cause.** A path that no longer resolved counted as no namespace.

**Fix.** The entry keeps the path, which must be the attachment's. `/var/run` equals `/run`.

**Why the rest stays.** A DEL with an empty `CNI_NETNS`, or with a path that the new namespace has reused, still applies. After ADD, DEL and ADD, the current attachment's own DEL and a repetition of the first have equal variables and input, and meet equal state. The specification makes `CNI_NETNS` optional for DEL, and requires the former to release. `prevResult` does not tell them apart either: libcni reads it from a cache whose key is the network, the container ID and the interface, which the second ADD has overwritten. The expected failure is `TestLateDeleteWithoutANamespaceKeepsTheNewAttachment`.

**Test.** `TestDeleteOfAnotherNamespaceChangesNothing` and `TestEntryAppliesOnlyToItsNamespace`. The test harness used an invented path for "no namespace"; it now sends an empty `CNI_NETNS`.

**Cost.** If a scan recorded an imported container under another path, and its namespace is gone before the DEL, collection frees the address instead.
