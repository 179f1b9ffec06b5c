# N348: a hung API server delayed a daemon's restart

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it. The reproduction calls the agent's code, and ran no Kubernetes.

**Symptom.** If its pod had started during an outage of the API server, a daemon that had crashed restarted up to 5 s late, although it had its state.

**Cause.** After each failure, the agent waited for the unknown label of its node (N265), and for the ConfigMap if the mounted copy differed.

**Fix.** The label is read in the background, and only a node without a state waits for it. The request for the ConfigMap has a timeout of 1 s, unless the record keeps the daemon from starting.

**Test.** `TestRestartOfADaemonDoesNotWaitForAHungAPIServer`.

**Cost.** A daemon that sets its state aside can fail once more before the label arrives.
