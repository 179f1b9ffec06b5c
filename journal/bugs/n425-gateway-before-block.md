# N425: a blackhole hid a bridge whose gateway preceded its block

**Found by.** A model, which repeated the container tests on a busy machine. `TestUpgradedClusterGrowsDuringASplitAndBecomesDualStack` failed in this way in 5 of 150 runs.

**Symptom.** An operator gave a bridge the gateway of a new block before the host knew that block. The bridge's containers in that block were then unreachable until the next audit of the routes, for up to five minutes.

**Cause.** A new network reloads the kernel's routes only if it overlaps a block, and a new block reloaded nothing. So the installer did not know the bridge's network, and added blackholes. Audits are 30 s to 300 s apart, depending on the duration of the last reload, so the test's wait of 60 s usually hid the bug.

**Fix.** A change of the list of blocks requests a reload.

**Test.** `TestRoutesLeadToABridgeWhoseGatewayPrecedesItsBlock` fails without the fix. The test that found the bug is unchanged.

**Cost.** One reload on each host for each added block.
