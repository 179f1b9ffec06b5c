# N169: STATUS succeeded on the small side of a split without space

A model acting as a tester found it. ADD failed with `no_space` meanwhile.

**Cause.** The free counts are missing there, and a site without them counted as having space.

**Fix.** If the host has no free address and the counts are missing, STATUS makes the daemon search for space as a request does, without allocating. A search or a request that finds none answers for 30 s.

Counting missing reports as no space would be worse: the runtime would send no request, so a host beside a donor would stay unready for the whole split.

**Test.** `TestStatusFailsWithoutSpaceOnTheSmallSideOfASplit`.

**Cost.** Such a host searches every 30 s while its runtime polls, and that STATUS takes 1.5 s. A daemon of an older release does not search.
