# N40: a renamed network configuration kept the old policy

**Found.** A model acting as a tester found it. After `cni.configFile` changed, the old file kept precedence, and a revoked static address was still granted.

**Cause.** No agent knew which file an earlier one had written.

**Fix.** The agent records the file in the data directory, and removes it after writing one with another name, unless it was edited. Without a record it assumes the default name. With an empty `cni.configFile`, the file goes once another configuration exists. A name that the runtime would ignore halts the rollout.

**Test.** `TestRenamedNetworkConfigReplacesThePreviousFile`, `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** One small file. A file that an earlier release wrote under another name than the default must be removed by hand if the same upgrade renames it.
