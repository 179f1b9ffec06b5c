# N242: a bridge hid the route to a peer that owned a whole block

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** With `install-routes all` and a bridge that has every block's gateway, no container reached that peer's containers in the block.

**Cause.** The bridge's route had the same prefix as the route to the peer, and a lower metric.

**Fix.** A peer's CIDR that equals a connected network is routed as two halves. The gateway address stays local.

**Test.** `TestBridgeDoesNotHideAPeerThatOwnsItsWholeNetwork`.

**Cost.** One more route for each such CIDR.
