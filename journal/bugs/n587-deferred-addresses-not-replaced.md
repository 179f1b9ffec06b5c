# N587: a small site's host got no replacement for its deferred addresses

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** After a boot with another IP address, the host of a one-host site allocated its deferred addresses first, for all 6 hours, and so also had no reuse delay.

**Cause.** An order that is not urgent left a site only for one with a higher mean of free addresses. That mean includes deferred and pinned addresses.

**Fix.** The order of a host whose free addresses are mostly deferred or pinned may also go to a poorer site with more hosts, [if that has enough](n618-replacements-empty-a-poorer-site.md).

**Rejected, not built.** Leaving those addresses out of the mean. A large site that defers everything after a power failure would then look empty, and take the shares of the small sites, which it [cannot give back](n574-deferral-stops-sharing.md).

**Cost.** The larger site lends up to 192 addresses for each such host. A site that is itself the largest still gets replacements only from a richer one.

**Test.** `TestSmallSiteReplacesItsDeferredAddresses` fails without the fix. It also checks that the fleet comes to rest.
