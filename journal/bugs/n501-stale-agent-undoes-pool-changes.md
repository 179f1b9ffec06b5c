# N501: one node without the API server undid pool changes

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** A removed pool returned after 25 s, and `masquerade` flipped every 30 s.

**Cause.** Each agent enforced its cached declarations.

**Fix.** The cache only triggers an attempt. The agent reads the plan, then the ConfigMap, and cancels its `pool add` if a read in any later second fails or differs. `pool remove` had the same mistake, through a file of declared names; it now has the agent read the ConfigMap.

**Test.** `TestStaleNodeChangesNoPool` and `TestPoolRemoveRefusesAPoolThatTheChartMayDeclare`.

**Cost.** `pool remove` on a node needs the API server.

**Open.** A plan change carries no version of the declaration, so an agent that is paused between its read and the daemon's proposal can apply outdated changes. Another read only moves that window. The fix is a precondition on the plan's revision in `pool add`, which has not been built. The expected failure is `TestPausedAgentAddsNoWithdrawnPool`.
