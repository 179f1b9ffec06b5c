# N241: a node that missed a rotation in another Secret refuses the current key

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** While a node was cut off, `keySecret.name` changed and a rotation finished in the new Secret. After the heal, the node's new pod refused the key and the rollout halted. The old pod kept running with the old key and no peer. The fix of N232 (1e9d195) caused this.

**Cause.** If the running daemon has no neighbour, `listExpectedFingerprints` uses the saved fingerprints. A rotation in another Secret does not update them.

**Fix.** If the running daemon has no neighbour, and more than half of the other nodes have a ready pod with the new Secret, that Secret counts as the cluster's.

**Alternatives.** Undoing the check restores N232, in which a wrong key separates a node from the cluster while its pod is ready. Skipping the check when peers refuse the running daemon's key would pass a wrong key that a few rebooted peers have adopted.

**Test.** `TestNodeAcceptsAKeyThatWasRotatedInAnotherSecret`, `TestNodeWithANeighborRefusesTheKeyOfMostNodes`.

**Cost.** Each attempt of such a pod lists all Ringlet pods. If most nodes have adopted a wrong key through reboots, an isolated node follows them.
