# N607: after a site's power failure, every host deferred its addresses

**Found by.** A model that acted as a tester, on the fix of [N462](n462-image-confirmed-while-waves-are-late.md). No release had it.

**Symptom.** Ten hosts of a site booted after an hour, beside another site that had kept running. All took new addresses from that site, their first starts waited for them, and no container got its former address.

**Cause.** A site without power runs no round, so its hosts looked like ones whose downtime was too short to be noticed. The witnesses of the other site made it seem that a recipient could have kept running.

**Fix.** Grants stay inside a site, so only its own witnesses show that. Those of other sites count only if none of the site has answered.

**What remains.** A host that is confirmed before most voters of its site are back defers, as it did before: 1 to 5 of 10 in the simulator, against 1 to 4 at commit 6a547762. So does one that boots beside a running minority of its site, before the first round.

**Test.** `TestPowerFailureOfASiteDefersNoAddressForALateRecord`.

**Cost.** A snapshot whose witnesses in its own site have all rebooted with it defers nothing for a late record.
