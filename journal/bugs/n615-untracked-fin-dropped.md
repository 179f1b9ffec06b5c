# N615: the FIN of an untranslated connection was dropped

**Status.** Fixed for members. Open for other machines.

**Found by.** A model acting as a tester, in the fix of N554.

**Symptom.** With `masquerade`, a host's connection to a remote container never saw it close, after the conntrack entry on the container's host had expired or been flushed.

**Cause.** A FIN without an entry is INVALID, and N554's chain dropped it because its destination is outside the blocks.

**Fix.** The chain passes a packet that enters the tunnel, or that has the mark of a packet for a member's own address.

**Test.** `TestTunnelCoexistsWithOtherProgramsRules`.

**Remainder.** The FIN is still dropped for any other client that has a route to a masqueraded container, and for a member with `own` or `all`, which set no mark. Without an entry, nothing in that packet distinguishes it from the late FIN of a masqueraded connection. Passing both would bring back N554, which needs only plain outbound traffic, whereas this needs a routed masqueraded container and a lost entry. `TestRoutedClientReceivesTheFINOfAnUntrackedConnection` is the expected failure.
