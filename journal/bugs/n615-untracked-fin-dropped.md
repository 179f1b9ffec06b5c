# N615: the FIN of an untranslated connection was dropped

**Found by.** A model acting as a tester, in the fix of N554.

**Symptom.** With `masquerade`, a host's connection to a remote container never saw it close, after the conntrack entry on the container's host had expired or been flushed.

**Cause.** A FIN without an entry is INVALID, and N554's chain dropped it because its destination is outside the blocks.

**Fix.** The chain passes a packet that enters the tunnel, or that has the mark of a packet for a member's own address.

That left other clients with a route to the container, and members with `own` or `all`. Nothing in their FIN distinguishes it from the late FIN of a masqueraded connection. So the host now records the source of each TCP connection to a container's own address in a set, for 30 days, and passes invalid packets to those machines. They know the containers' addresses already.

**Tests.** `TestTunnelCoexistsWithOtherProgramsRules` and `TestRoutedClientReceivesTheFINOfAnUntrackedConnection`.

**Cost.** One update of a hash set for each such connection; not measured. A late FIN of a masqueraded connection to such a machine has the container's address.

**Remainder.** The set holds 65,535 machines, and starts empty after a flush of the firewall or a change of the address plan. Copying the set into the new table would not cover a flush, and was not built. `TestRoutedClientReceivesTheFINOfAnUntrackedConnectionAfterTheRulesAreReplaced` is the expected failure.
