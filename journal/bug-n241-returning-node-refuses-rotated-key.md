# N241 (open): a node that missed a rotation in another Secret refuses the current key

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** While a node was cut off, `keySecret.name` changed and a rotation finished in the new Secret. After the heal, the node's new pod refused the key and the rollout halted. The old pod kept running with the old key and no peer. The fix of N232 (1e9d195) caused this.

**Cause.** If the running daemon has no neighbour, `listExpectedFingerprints` uses the saved fingerprints. A rotation in another Secret does not update them.

**Fix.** None. No change was attempted; the alternatives were rejected by reasoning. To recover, copy the current key into the previous Secret, and delete the node's new pod once the old one has a peer.

**Alternatives.** Undoing the check restores N232, which is worse: a wrong key separates a node from the cluster while its pod is ready, whereas this bug halts the rollout with an error. Skipping the check when peers refuse the running daemon's key would also pass a wrong key that those peers have adopted after a reboot. A fix needs evidence that the new key succeeded the old one.

**Test.** Expected failure: `TestNodeAcceptsAKeyThatWasRotatedInAnotherSecret`, which also checks the recovery.

**Cost.** None.
