# N64: a lost `docker network disconnect` was never collected

A model acting as a tester found it. The address stayed allocated while the container ran.

**Cause.** An existing namespace counted as use.

**Fix.** For Docker it does not, if the namespace neither has nor may hide the address, and Docker lists no endpoint with it.

**Test.** `TestDisconnectedDockerContainerIsCollected`.

**Cost.** None.
