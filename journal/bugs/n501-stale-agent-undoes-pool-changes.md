# N501: one node without the API server undid pool changes

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** A removed pool returned after 25 s, and `masquerade` flipped every 30 s.

**Cause.** Each agent enforced its cached declarations.

**Fix.** The cache only triggers an attempt. The agent reads the plan, then the ConfigMap, and cancels its `pool add` if a read in any later second fails or differs. `pool remove` had the same mistake, through a file of declared names; it now has the agent read the ConfigMap.

**Test.** `TestStaleNodeChangesNoPool` and `TestPoolRemoveRefusesAPoolThatTheChartMayDeclare`.

**Cost.** `pool remove` on a node needs the API server.

**Second fix.** An agent that was paused between its read and the daemon's proposal could still apply outdated changes, and another read only moves that window. Each request now names the plan's revision that the agent read before the ConfigMap. The daemon proposes it only while its plan has that revision, and voters accept a proposal only for its base. Every `pool add` and `pool remove` makes a revision, even if it changes nothing. The tests are `TestPausedAgentAddsNoWithdrawnPool`, formerly the expected failure, and `TestAdditionForAnEarlierRevisionRestoresNoRemovedPool`.

If the chart changes during the pause and the plan does not, the request still applies. That equals an agent that finished just before the chart changed, and the next attempt of any agent corrects it.

It costs one read of the status and of the ConfigMap for each further CIDR of an attempt. Of two concurrent attempts, one now ends without a change.
