# N500: the annotation was ignored while no pool was declared

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** A pod of an annotated namespace ran with a default address.

**Cause.** The agent watched the namespaces only once a pool existed.

**Fix.** It always watches them, and keeps the names of the annotated ones. Their pods take the path of a cluster with pools, which refuses them.

**Test.** `TestAnnotationIsRefusedWhileNoPoolIsDeclared`, and the step "declaration" of `TestNamespacesAndPodsUseTheChartsPools`.

**Cost.** One more watch per node in a cluster without pools.

**Open.** Such a cluster must start pods without the API server, so a node that has not seen the annotation, and cannot ask, still gives a default address. That node sees the same with and without the annotation, so any fix stops every start during an outage. The expected failure is `TestAnnotationDuringAnOutageYieldsNoDefaultAddress`.

**Failed attempt.** The agent refused every new pod for which it could not read the namespace. That passed the expected failure, but failed `TestClusterWithoutPoolsNeedsNeitherTheAgentNorTheAPIServer`: an outage of the API server then stops the starts of every cluster without pools. It was discarded. Passing annotations on through the peers would not end the bug, because the API server can fail before any agent has received the annotation.
