# N221: a failed pod's row took a restarting pod's address

**Found by.** A model that acted as a tester of the fix of N177, on real daemons.

**Symptom.** N177 remained if the other node's pod was in `CrashLoopBackOff`.

**Cause.** Only `Running` counted as live on another node.

**Fix.** So does every status that no ended pod has, and a ready container.

**Test.** `TestRunningPodOfAnotherNodeKeepsItsAddress`.

**Cost.** None. If neither row shows which pod is live, the import still fails and names the conflict.
