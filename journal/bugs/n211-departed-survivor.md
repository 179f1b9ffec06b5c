# N211: a departed survivor's snapshot listed a peer's addresses

**Found by.** A model that acted as a tester of the fix of N45, on real daemons.

**Symptom.** An image from before a recovery booted after its host had left, and listed five allocations that another host held.

**Cause.** The history of leaves held only the survivor's later identity.

**Fix.** It holds nodes, which a recovery does not change.

**Test.** `TestImageOfASurvivorThatHasLeftIsStale`.

**Cost.** That of N45.
