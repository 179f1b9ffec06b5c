# N238: another cluster's daemon blocked a reclaim

**Found by.** A model that acted as a tester of the fix of N220, on real daemons.

**Symptom.** `reclaim --destroyed` stayed refused after a machine of an unrelated cluster got the dead host's IP address.

**Cause.** Any wrong key at a member's endpoint counted as that member running.

**Fix.** A host reports that to a guard only while it also refuses a dialer's key. A member with an old key keeps dialing its peers, and an unrelated daemon does not. Every kind of dial to a member now records the wrong key, because only some hosts redial it for gossip.

**Test.** `TestOnlyADaemonThatDialsWithAnotherKeyBlocksAReclaim`.

**Cost.** None.
