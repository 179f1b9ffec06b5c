# N588: while an export was on its way, a burst took its peers' released static addresses

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A burst needed the addresses of a site behind a round trip of 800 ms. Its starts got the pinned addresses of their own site's other hosts, while about 50 others were free.

**Cause.** The last resort began on a timer, and the matchmaker took the lack of a source as proof that no other address exists. The distant site was only debited by the pending orders, or counted as silent.

**Fix.** A last resort has `SparesPins` while its requester awaits an export, or its matchmaker awaits another site's answer. It then takes only the addresses that donors keep for their next starts, and its refusal does not let the requester use [its own pins](n511-timeout-takes-pin.md).

**Cost.** Such a start is refused if the export misses its deadline, and can be repeated. If the other site has just been cut off, that lasts up to 3 s. A daemon of commit 6a547762 ignores the field.

**Test.** `TestBurstLeavesPinnedAddressesWhileADistantSiteHasOthers`, with one and two bursting hosts and round trips of 0.4 to 1 s. Without the fix, its first case loses 3 of 4 pins.
