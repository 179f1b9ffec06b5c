# N707: a container on an excluded subnet did not reach a member behind the tunnel

**Found by.** A model acting as a tester, on real daemons. It is a regression of [N692](n692-foreign-masquerading-in-the-tunnel.md)'s fix. Commit 6a547762 does not have it.

**Symptom.** The block contained another program's masqueraded bridge, such as `docker0`, which the operator had excluded. With `masquerade = false`, its containers could not connect to the address of a member behind the tunnel.

**Cause.** N692's fix bound every source in a block to itself, ahead of the other program's masquerading. Members have no route to an excluded or reserved address, or to one that awaits its import.

**Fix.** A connection from an excluded or reserved address to a member takes the host's advertised address, like one from outside the blocks. One that arrives from another machine keeps its source, because the network routes its replies. During an import, no source is bound to itself, as in commit 6a547762.

| Option, not built | Why not |
|---|---|
| Keep such a packet out of the tunnel | The upgrade would move open masqueraded connections to another interface, which ends their translation. |
| The host's address for every container during an import | Members would see another source for unmasqueraded containers, for the length of the migration. |

**Tests.** `TestContainerWithAnUnroutedAddressReachesAMemberInTheTunnel` and `TestContainerThatAwaitsItsImportReachesAMemberInTheTunnel`. Both fail without the fix.

**Cost.** A change of the exclusions or reservations replaces the tunnel's table. A member behind the tunnel sees the host's address for an excluded local subnet that nothing masquerades. N692 remains during an import.
