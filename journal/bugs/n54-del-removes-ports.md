# N54: the DEL after a refused ADD removed published ports

A model acting as a tester found it. The running container lost its ports, and CHECK passed.

**Cause.** `portmap` knows only the container ID, and ran before any check.

**Fix.** The decision of [N27](n27-del-of-other-namespace.md) comes first.

**Test.** `TestDeleteOfAnotherNamespaceChangesNothing`.

**Cost.** None.
