# N444: every new host of a depot fetches the state over the depot's link

**Found by.** `simulate-space -preset depots -hosts 600`, whose founding did not end within its minute.

**Symptom.** Hosts that start together in one depot take long to serve. With 616 simulated hosts, the data centres served within 12 s of `init`, and the last host of a 15-host depot at 512 kbit/s after about 60 s. At 16,000 hosts, the member tables alone take tens of seconds for each host, which exceeds the timeout of a query. No address is lost or duplicated.

**Cause.** A host in no member table knows no other host of its site, unless a full seed happens to redirect it to one. So each links to three seeds and to a hub, and fetches the same member tables and ring. The transfers share the link, and those that time out start again.

**Fix.** None yet. A seed should redirect a joiner to an accepted host of the joiner's own site even when it is not full, and that joiner should then dial no hub. A query's timeout should run from the last received byte.

**Test.** The expected failure `TestJoinersOfADepotFetchTheStateOverItsLinkOnce`.
