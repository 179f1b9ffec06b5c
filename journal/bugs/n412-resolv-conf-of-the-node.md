# N412: a resolvConf that existed only on the node halted every upgrade

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it. It is the mistake of [N401](n401-linked-plugin.md) in another place.

**Cause.** The dry run's plugin read that path in the pod.

**Fix.** The dry run gets a copy of the node's file.

**Test.** The step "upgrade" of `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** None.
