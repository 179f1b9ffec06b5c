# N302: another machine with a member's name skipped the overlap check

**Found by.** A model, as a lead from reading the fix of [N86](n86-join-overlap.md). Another model reproduced it on real daemons.

**Symptom.** A new machine on a network around the block joined, because a member had its name.

**Cause.** The exemption for a former member, which must be able to rejoin after losing its state ([N191](n191-old-bridge-rejoin.md)), compared only names.

**Fix.** It compares the machine ID too. A machine with both values of a member still counts as that member's: it has the same inputs as that member after the loss of its state, so no check can refuse only one of them.

**Tests.** `TestAnotherMachineWithAMembersNameDoesNotJoinOnANetworkAroundTheBlock` on real daemons, and `TestOnlyAMembersOwnMachineRejoinsOnANetworkAroundABlock`.

**Cost.** A host that gets a new machine ID with its new state is checked like any new host.
