# N76: a wrong key passed a rollout

**Found.** A model acting as a tester found it. With `maxSurge` of 2, two pods with a wrong key linked to each other and turned ready.

**Cause.** Any neighbour counted as proof of the key.

**Fix.** Before the takeover, the new agent compares its keys with the running daemon's. Each must accept the key that the other presents, as at every step of a rotation.

**Test.** `TestLiveNodesFoundTheClusterAndRefuseAnUpgradeToAnotherKey`, which now expects the refusal before the takeover.

**Cost.** The old daemon logs one more reload of its keys.
