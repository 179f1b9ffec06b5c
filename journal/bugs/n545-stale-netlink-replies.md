# N545: replies to an earlier netlink call crashed the plugin

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** With 400 routes that the kernel refused, `ringlet-veth` panicked, and left the interface and the address.

**Cause.** The errors overflowed the socket. `rtnetlink.Send` returned at `ENOBUFS` with replies still queued, and the next call took them for its own.

**Fix.** `Send` reads on after `ENOBUFS`. It returns the first request's error, and `ENOBUFS` only if it has read none.

**Test.** `TestPairIsDeletedAfterHundredsOfRoutesHaveFailed`.

**Cost.** None.
