# N169: STATUS succeeded on the small side of a split without space

A model acting as a tester found it. ADD failed with `no_space` meanwhile.

**Cause.** The free counts are missing there, and a site without them counted as having space.

**Fix.** It counts as full for 30 s after a request has found no space.

Without such a refusal STATUS still succeeds, because only a request searches for space. Counting missing reports as no space would be worse: the runtime would send no request, so a host beside a donor would stay unready for the whole split.

**Test.** `TestStatusFailsWithoutSpaceOnTheSmallSideOfASplit`, which also has the rest as an expected failure.

**Cost.** None.
