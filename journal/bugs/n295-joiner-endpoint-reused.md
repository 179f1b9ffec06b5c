# N295: another machine at a silent joiner's endpoint disabled the reclaim guard

**Found by.** A model that acted as a tester of the fix of [N219](n219-joining-successor.md), on real daemons.

**Symptom.** A joining successor went silent, and a new machine got its IP address. A reclaim of the old identity succeeded, and a running container's address was allocated again.

**Cause.** The guard took any answering member at the joiner's endpoint for the joiner's machine. The list of joiners had the same mistake: a later joiner at that endpoint replaced the entry.

**Fix.** One daemon stands for another only if their name, endpoint and machine ID are all equal (`joiners.Machine`). Any one equal value still makes a daemon a possible successor.

**Test.** `TestReclaimWaitsForAJoinerWhoseEndpointAnotherMachineHas`.

**Cost.** One optional field in an entry. If a joiner is reinstalled with another machine ID before it has joined, the reclaim can need `--skip-silent`.
