# N79: the loser of a founding race never joined after a reboot

**Found.** A model acting as a tester found it. Its daemon refused its own state for good.

**Cause.** Only the agent's memory knew that the state had never served a pod, and so could be reset.

**Fix.** The agent saves that fact until the node is in the recorded cluster. After a restart it starts such a daemon without `cluster-id`, and resets it if it has lost and holds no allocation.

**Test.** `TestLoserOfTheFoundingIsResetAfterARestart`.

**Cost.** One more field in `kubernetes.json`.
