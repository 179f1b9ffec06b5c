# N75: a `cniVersion` that the runtime cannot read rolled out

**Found.** A model acting as a tester found it. With `cniVersion: 1.1.0` and containerd 1.6, the rollout completed and no node started pods.

**Cause.** The dry run calls the plugins itself.

**Fix.** The agent compares the version with the runtime that the Node reports, before an upgrade and before it writes the file. The `go.mod` of containerd 1.7.28 has the CNI library 1.1.2, like 1.6 without CNI 1.1.0, and that of 2.0.0 has 1.2.3. containerd also needs the interfaces that results before 0.3.0 lack.

**Test.** `TestUpgradeThatOnlyKubernetesShowsToBeBadHalts`, `TestNetworkConfigMustSuitTheRuntime`.

**Second fix.** Before an upgrade, the agent calls each of the node's plugins that the configuration needs with VERSION, in the node's mount namespace. A list without the version halts the rollout. The tests are `TestCNIVersionThatAChainedPluginLacksHaltsTheRollout` and `TestChartWithItsDefaultValuesSurvivesFaults`.

**Third fix.** From version 1.2, the CNI library calls the plugins with the highest entry of `cniVersions` that it knows. With containerd 2, the check of the node's plugins now uses that version. The test is `TestChainedPluginMustSupportTheNegotiatedCNIVersion`.

**Failed attempt.** The agent refused 1.1.0 for every runtime that is not known to have it. That stopped the bad rollout, but a node that reported any other runtime then never became ready with 1.1.0, even if that runtime supports it. A working fleet could not have upgraded.

**Fourth fix.** CRI-O before 1.30 is older than CNI 1.1.0, which was released in April 2024. The agent refuses that version there, unless the node's configuration has it already. No CRI-O was run. The test is `TestNetworkConfigMustSuitTheRuntime`.

**Fifth fix.** The CRI reports no CNI versions, and with cri-dockerd the Node names only the release of Docker, so no table can decide. The runtime now decides itself: the agent writes a `cniVersion` of 1.1.0 as `"cniVersion": "1.0.0", "cniVersions": ["1.1.0"]`. A CNI library before 1.2 ignores that list, and a later one selects 1.1.0. This replaces the fourth fix. A file with a single plugin cannot offer several versions, so there 1.1.0 is refused for every runtime but containerd 2. No CRI-O or cri-dockerd was run. The test is `TestRuntimeThatLacksTheLatestCNIVersionGetsAnEarlierOne`.

**Cost.** One call per plugin and upgrade.
