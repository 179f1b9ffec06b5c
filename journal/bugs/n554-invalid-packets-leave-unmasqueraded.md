# N554: invalid packets left with a container's address

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A FIN that followed the expiry of its conntrack entry reached the router with the container's source.

**Cause.** NAT skips a packet in the state INVALID.

**Fix.** A forward chain drops an invalid packet from a masqueraded container to an address outside the blocks, or to an excluded one.

**Test.** `TestTunnelCoexistsWithOtherProgramsRules`.

**Cost.** One comparison for each forwarded packet; not measured. A masqueraded container cannot answer a TCP connection whose SYN bypassed its host.

**Remainder.** An invalid packet from or to a reserved address passes.

**Expected failure.** `TestInvalidPacketForAReservedMachineDoesNotLeaveWithTheContainersAddress` shows what remains.
