# N424: `recover` overlooked a virtual IP after a restart of its host's daemon

**Found by.** A model that acted as a tester, on real daemons, in 8 of 8 runs. It saw no duplicate.

**Symptom.** In an imported cluster, `recover` succeeded although a survivor's interface had a static address of the lost site.

**Cause.** After a restart, a host presumes that its addresses are shared until their owners answer. The second fix of [N411](n411-shared-gateway-without-an-answer.md) remembered that presumption after an answer had refuted it.

**Fix.** The host remembers only an address that its owner has confirmed as shared.

**Test.** `TestVirtualIPBlocksRecoverAfterARestartOfItsDaemon`.

**Cost.** If a container has got a shared gateway below cluster version 4, and the sharing host's daemon has restarted since, `recover` is refused until the address is removed from that interface.
