# N692: another program masqueraded connections to a member inside the tunnel

**Found by.** A model acting as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** With `masquerade = false` and another program's masquerading, as by `ipMasq`, the switch from `vxlan` to `auto` reset a container's connection to another host's own address. Beside an anycast address on `lo`, such a connection never opened.

**Cause.** The chain `select_source` returned for a container's source, which binds no translation. The other rule then took the host's first global address, and bound the flow to `ringlet0`.

**Fix.** A connection from a block to a member that enters the tunnel is translated to its own source, which ends the search for a translation.

**Test.** `TestForeignMasqueradingLeavesAConnectionToAMemberInTheTunnelAlone`, which fails without the fix.

**Cost.** One more rule for each block, which only a connection's first packet in the tunnel traverses. The member sees the container's address, as it does without the other program.

**Open during an import.** The first version of the rule also applied to sources to which members have no route ([N707](n707-unrouted-source-in-the-tunnel.md)). The rules do not know which addresses have been claimed, so the rule is absent until `import --finish`. `TestContainerThatAwaitsItsImportReachesAMemberInTheTunnel` has the expected failure.
