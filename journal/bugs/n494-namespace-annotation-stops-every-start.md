# N494: two namespace annotations stopped every start and deletion

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** With 200 kB in `ringlet/pool` on two namespaces, each node's network configuration exceeded the plugin's limit of 2 MiB.

**Cause.** The agent copied every namespace's annotation into the one configuration that all pods share.

**Fix.** The configuration is constant. A start reads only its own namespace, and the agent keeps 100 bytes of the value.

**Test.** `TestLargeAnnotationsRefuseOnlyTheirOwnPods`.

**Cost.** See [the policy's source](../kubernetes-pool-policy.md).
