# N644: a wrong IPv4 peer passed the rollout in a dual-stack cluster

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** After an upgrade with a wrong `asn` in the IPv4 entry, every pod of `ringlet-bgp` became ready, and all IPv4 traffic between nodes stopped.

**Cause.** One established session of any family made a pod ready.

**Fix.** A pod needs one for IPv4, and one for IPv6 if the cluster has that. One of two uplinks may still be down.

**Test.** `TestSpeakerIsReadyOnlyWithASessionOfEachFamily`.

**Cost.** A dual-stack cluster without an IPv6 peer has no ready pod of `ringlet-bgp`, so Helm refuses its switch to the mode `bgp`.
