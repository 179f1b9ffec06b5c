# N219: `reclaim` skips a silent successor that has not joined (open)

**Found by.** A model that acted as a tester of the fix of K10, on real daemons.

**Symptom.** A host lost its state beside a running container, stayed `joining`, and was paused. Eight seconds later, `reclaim --destroyed` of its old identity succeeded, and the address was allocated again.

**Cause.** Nothing records a host that has not joined, so the fleet forgets it when its links time out.

**Fix.** None yet, and none was attempted. Peers could remember recent joiners by name and report them. That needs a new field, and a way to declare a host without an identity destroyed. A successor that never had a link would remain: it equals [K31](bug-k31-false-declaration.md).

**Test.** `TestReclaimWaitsForASuccessorThatHasNotJoined` is expected to fail.

**Cost.** None.
