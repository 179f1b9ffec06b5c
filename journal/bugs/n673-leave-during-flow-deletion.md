# N673: `leave` failed within 20 s of a release

**Found by.** A model acting as a tester of the fix of N546, which caused it.

**Symptom.** On a host with any conntrack entries, `leave` failed after 0.2 s with "no reachable peer takes the host's addresses".

**Cause.** The drain waited for queued exports, but not for a grant that waited for the deletion of flows. It used its 12 rounds during one dump. The tests' hosts had an empty table, which needs no dump.

**Fix.** That of [N669](n669-orders-wait-for-flows.md): such addresses count as queued.

**Test.** `TestLeaveWaitsForTheDeletionOfFlows`.

**Cost.** Such a leave checks again every 0.4 s.
