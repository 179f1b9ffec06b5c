# N205: a flow outlived a collected container

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** The next holder got the old container's datagrams after an end without a DEL, or with `ptp` and `ringlet-ipam`.

**Cause.** Only `ringlet-veth` deleted flows.

**Fix.** The daemon deletes them after every kind of release. See [N206](n206-network-reload.md).

**Test.** `TestFlowsEndOnlyWhenAnotherContainerGetsTheAddress`.

**Cost.** That of N206.
