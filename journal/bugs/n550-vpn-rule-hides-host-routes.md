# N550: a VPN's routing rule cut hosts off from remote containers

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** Containers' replies to another host entered the VPN with the container's source.

**Cause.** The rule that selects table 83 had the priority 8282, after Tailscale's 5270.

**Fix.** It has the priority 82. It matches only containers' marked packets, and the table has only members' addresses. The daemon adds the new rule before it deletes one with another priority.

**Test.** `TestTunnelCoexistsWithOtherProgramsRules`.

**Cost.** See N616 for a rollback.

**Remainder.** A rule with a priority below 82 still comes first. `wg-quick` with a default route adds its rules before all that exist.

**Expected failure.** `TestEarlierRoutingRuleOfAVPNDoesNotHideTheRoutesToOtherHosts` shows what remains.
