# N272: a large blocklist delayed the repair of routes and masquerading

**Found by.** A model that acted as a tester. The fixes of [N190](n190-false-policy-notice.md) and N223 had caused it.

**Symptom.** With a dropping policy and a set of 100,000 networks in an earlier chain, each update of the firewall took 13 s. Deleted routes returned after 12 s, and a deleted table not within 45 s.

**Cause.** The evaluation of the policy dumped every set of the earlier chains. The kernel's time for a dump grows with the square of its size, and the updates are spaced by their duration.

**Fix.** The evaluation omits rules that drop or reject, and abandons a dump after 8,192 elements. Such a set counts as empty. The tester's case then took 20 ms of CPU.

**Test.** `TestEvaluationReadsNoSetOfADroppingRuleAndNoLargeSet`.

**Cost.** A larger set that contains the block was misjudged until the second fix of N190. The limit is per set, but since [N308](n308-many-rules-delay-repair.md) the evaluation delays no repair.
