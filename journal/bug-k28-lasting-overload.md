# K28: an overload outlasted its cause (open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** After a mass failure, a split and a power loss, 1,800 daemons kept one machine saturated for over a minute; see [overload.md](overload.md).

One run of `release-check` with 400 daemons on 7 cores, which is the same density, had almost no idle time for 30 s while the block was full, and for 20 s after the power loss of every host. The load then fell by itself. `block add`, `reserve` and one `leave` did not finish in time. No address was duplicated or lost.

**Cause.** A second run had only the full block. In 50 s its hosts sent 631 queries and 382 offer lists, each to the whole fleet. Reading, writing and handling frames took 57% of the samples. The rate of these floods is bounded, and does not grow with the overload. But since [N95](bug-n95-foreign-query.md) each site sends its own, so three sites can send three times as many as before. The cost after the power loss was not profiled again.

**Fix.** [K17](bug-k17-refusals-under-overload.md) removed one feedback: requests that had timed out wasted grants, which caused further orders. Its effect at this density was not measured. Fewer floods were not tried. Spacing each site's queries by 750 ms would leave some requests only one, and older daemons rely on other sites' offer lists.

**Test.** `TestOverloadEndsWithTheSearchesThatCauseIt` is the expected failure. With 0.2% of a core per simulated host, 2 of 16 seeds still refuse a start 5 s after the searches have ended. Without the searches, none does.

**Cost.** None.
