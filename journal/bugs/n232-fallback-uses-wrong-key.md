# N232: one daemon crash let a wrong key pass the rollout

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** While a wrong `keySecret` had halted the rollout, the old daemon crashed. The new pod took the node and turned ready. The fix of N74 caused this.

**Cause.** The fallback took the lock during the old pod's restart delay. It has the new pod's keys and so no neighbour, which skipped the key check.

**Fix.** The fallback starts only after no daemon has answered for 3 s. Without a neighbour, or with the fallback running, a pod with another Secret is compared with the saved fingerprints of the last keys that reached a peer.

**Test.** `TestWrongKeyStaysRefusedAfterThePreviousDaemonEnds`.

**Cost.** The fallback starts 3 s later.
