# N66: each start took 5 s while dockerd started

A model acting as a tester found it. The cluster had two blocks.

**Cause.** The driver asked for the network's subnets, and dockerd serves its API only after it has restarted its containers.

**Fix.** The question runs in the background. A start waits for it, at most 0.5 s, only if the host has no free address in the first subnet.

**Test.** `TestStartDoesNotWaitForASilentEngine`.

**Cost.** None.
