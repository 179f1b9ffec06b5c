# N572: after a network reload, a reboot changed the container's address

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** After `podman network reload`, a stop and a reboot, the container got another address, although its former one was free.

**Cause.** The reload names the address, which pins it, and the preference excluded pinned addresses.

**Fix.** The last holder gets its pinned former address, and that allocation ends the pin. The reload still pins: its calls equal those of `podman network connect --ip`, which must.

**Test.** `TestReturningContainerGetsItsPinnedAddress`.

**Cost.** None.
