# N177: a failed pod's row took a live pod's address

**Found by.** A model that acted as a tester of the fix of N33, on real daemons.

**Symptom.** On a host with a sandbox, a row with the status `Error` was imported although a running pod of another node had its address. That node's import then failed.

**Cause.** A running row won only over the rows of its own node.

**Fix.** It wins over any row that is not running, unless a local interface has the address.

**Test.** `TestRunningPodOfAnotherNodeKeepsItsAddress`.

**Cost.** The importer keeps one address per running row in memory.
