# N45: the snapshot of a host that had left listed a peer's addresses

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** It joined under a new identity, and kept its old allocations.

**Cause.** After the row's retirement, nothing showed that the log lacked an action. The host took itself for the victim of a false declaration.

**Fix.** Epochs keep the last 8,192 nodes whose confirmed rows were fenced on their own evidence. A first version kept identities, and a second tester showed that it missed a survivor's image from before a recovery. A disk that still uses one lacks its leave, and is stale. The snapshot of a host that was declared destroyed still keeps its allocations and raises the alarm, because booting it makes that declaration false (K31).

**Test.** `TestImageOfAHostThatHasLeftIsStale` and `TestImageOfASurvivorThatHasLeftIsStale`.

**Cost.** Up to 75 kB in a whole epoch, in extension keys that need no cluster version. A leave that an earlier release has coordinated is not recorded.

## A failed attempt

Treating every rebooted, retired identity as stale passed the script, but failed `TestConflictsNameTheContainers`: a host that was wrongly reclaimed during a repair lost the addresses that nobody had reissued.
