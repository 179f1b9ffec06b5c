# N447: a balancer repeated a refused order forever

**Fixed.** No address moved, and no request was affected. An idle cluster sent three or four orders a second.

**Found by.** Campaign seeds 73010603, 73063277 and 73094731 on commit b346c10f.

**Cause.** A source's totals offered addresses that no order could get, and each refusal scheduled the balancer's next run. In the first seed, a duplicated report that arrived 16 s late had inflated the totals. In the last, a spoke ordered from a parent that forwarded the order back to it.

**Fix.** After four orders without a grant, a balancer excludes the source until its next report. The totals can still be wrong. Orders for waiting requests do not use this limit.

**Test.** `TestBalancerStopsRepeatingARefusedOrder` delivers late copies of a site's reports, as in the first seed. All four of its runs fail without the limit. It replaces the replay of the three seeds, so the spoke's case, which the same limit ends, has no test of its own.
