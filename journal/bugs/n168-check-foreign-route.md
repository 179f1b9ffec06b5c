# N168: CHECK accepted a route through another interface

A model acting as a tester found it. The container had lost its outside traffic.

**Cause.** It compared only destinations.

**Fix.** The route must use the container's interface.

**Test.** `TestCheckFailsForARouteThroughAnotherInterface`.

**Cost.** None.
