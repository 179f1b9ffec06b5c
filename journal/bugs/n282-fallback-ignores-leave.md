# N282: a node stayed ready after its fallback daemon had left

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** During a halted rollout, `ringlet leave` ran on a node with the fallback. The node stayed Ready and started no pod, and the agent restarted the fallback every 1.5 s.

**Cause.** Only the agent's main loop checked for a departure.

**Fix.** The fallback's loop checks too, and removes the network configuration.

**Test.** `TestNodeIsWithdrawnAfterItsFallbackHasLeft`.

**Cost.** The fallback writes no network configuration. So after `reset` such a node stays NotReady until the rollout is corrected, as a new node does.
