# N561: routers keep the routes of a terminated node

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** A node shut down in order and was reported terminated. Its replicas ran on another node after 19 s, but the router kept the old routes beside the new ones for 120 s, and clients lost every packet for 101 s.

**Cause.** `Speaker.Run` kills BIRD at each stop unless its DaemonSet is gone, so the router sees a graceful restart. Nothing makes the next owner's route preferred.

**Options, not built.** Withdraw the routes if the Node is deleted or shuts down, which leaves the same loss after a crash. Or announce a MED that prefers the later owner, which does not help if the old route is more specific. Or hold reclaimed addresses for the restart time, which delays the replicas as long.

**Test.** `TestRouterDropsTheRoutesOfADeletedNode` is an expected failure.
