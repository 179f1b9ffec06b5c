# N374: a DEL with a published port took seconds beside a large NAT table

**Found by.** A model that acted as a tester. The fix of N356 had caused it.

**Symptom.** Beside 35,000 NAT rules, such a DEL took 1.9 to 3.2 s instead of 0.4 s.

**Cause.** The check of the removal began with a dump of every table.

**Fix.** It reads the container's own chains first, and dumps the tables only if that fails or finds a rule.

**Test.** `TestDeleteOfAPublishedPortDumpsNoTable`.

**Cost.** None.
