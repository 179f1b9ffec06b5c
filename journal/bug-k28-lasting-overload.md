# K28: an overload outlasted its cause (partly open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** After a mass failure, a split and a power loss, 1,800 daemons kept one machine saturated for over a minute; see [overload.md](overload.md).

One run of `release-check` with 400 daemons on 7 cores, which is the same density, had almost no idle time for 30 s while the block was full, and for 20 s after the power loss of every host. The load then fell by itself. `block add`, `reserve` and one `leave` did not finish in time. No address was duplicated or lost.

**Cause.** A second run had only the full block. In 50 s its hosts sent 631 queries and 382 offer lists, each to the whole fleet. Reading, writing and handling frames took 57% of the samples. The rate of these floods is bounded, and does not grow with the overload. But since [N95](bug-n95-foreign-query.md) each site sends its own, so three sites can send three times as many as before. The cost after the power loss was not profiled again.

**Fix.** [K17](bug-k17-refusals-under-overload.md) removed one feedback: requests that had timed out wasted grants, which caused further orders. Its effect at this density was not measured.

In the simulator, a host with less processor time than the flood budget assumes queued searches for up to 16 s. With 0.2% of a core per host, 2 of 16 seeds still refused a start 5 s after the searches had ended. A host now relays no query and no offer list while its event loop is 500 ms late, and none of 128 seeds does.

Sending fewer queries was not tried. Spacing each site's queries by 750 ms would leave some requests only one, and older daemons rely on other sites' offer lists.

**Still open.** Overloaded hosts pull over two records for each one that they lack, which adds to their load.

**Test.** `TestOverloadEndsWithTheSearchesThatCauseIt` and `TestLateHostDropsOnlySearchesAndOnlyBriefly`. `TestOverloadedHostsPullLittleMoreThanWhatTheyLack` is the expected failure.

**Cost.** A search misses a donor if every path to it leads through a late host.
