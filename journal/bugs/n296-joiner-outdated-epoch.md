# N296: a peer with an outdated epoch forgot a joining successor

**Found by.** A model, as a lead from reading the fix of [N219](n219-joining-successor.md). Another model reproduced it on real daemons.

**Symptom.** A host lost its state, reached only a peer that had been cut off for several rounds, and went silent. After the heal, `reclaim --destroyed` of its old identity succeeded without a scan of its machine.

**Cause.** An entry ended when its predecessor had answered a later epoch than the peer had at the link. But that epoch could predate the link. A peer that lacked the predecessor's row made no entry at all, and discarded a flooded one.

**Fix.** An entry now ends only if the predecessor answers a probe that names it, is fenced or retired, or the joiner gets a row. A host also compares its last 64 peers without a row with each member that it learns of later. That list is in memory only.

**Tests.** `TestReclaimWaitsForAJoinerWhosePeerHadAnOutdatedEpoch`, in the simulator and on real daemons, `TestJoinerWithTheNameOfARunningMemberIsForgotten`, and one mutation.

**Cost.** One kind of message. If a joiner stays without a row beside a running member of its name, each host probes that member. Below cluster version 4 there is no probe, so that member's later reclaim needs `--skip-silent`.
