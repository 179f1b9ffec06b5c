# N139: `ip_nonlocal_bind` hid a change of address

**Found.** A model acting as a tester found it. With that sysctl, a host never published its new address.

**Cause.** The daemon tested the old address by binding it.

**Fix.** It reads the interfaces' addresses, when the route to the seeds has another source.

**Test.** `TestAddressIsLostAlthoughItCanBeBound`.

**Cost.** None.
