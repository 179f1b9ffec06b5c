# N493: a container became its host's IPv6 router

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After `sysctl --system` had written `net.ipv6.conf.all.disable_ipv6=0`, a container's router advertisement gave the host a default route through it.

**Cause.** The plugin wrote `accept_ra=0` only if neither `disable_ipv6` nor `forwarding` already made the host's end ignore advertisements. A write to `all` replaces both on every interface.

**Fix.** The host's end always gets `accept_ra=0`. The daemon does the same for the existing pairs when it starts, if its `scan` is `all`.

**Tests.** `TestHostEndIgnoresRouterAdvertisementsWhateverItsOtherSettings`, `TestRepairMakesAnExistingPairIgnoreRouterAdvertisements`.

**Cost.** One more write to `/proc/sys` in an ADD. It takes no global lock.
