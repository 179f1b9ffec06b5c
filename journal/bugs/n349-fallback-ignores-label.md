# N349: a fallback daemon did not follow a new label

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it.

**Symptom.** During a halted rollout, a node without a state waited to join through the fallback daemon. It kept the site of its former label.

**Cause.** The fix of N332 was only in the supervision of the ordinary daemon.

**Fix.** The agent also polls the label for a fallback that has not joined, and restarts it after a change.

**Test.** `TestWaitingFallbackFollowsTheLabelOfItsNode`.

**Cost.** One request about every 15 s while such a daemon waits.
