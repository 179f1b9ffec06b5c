# N674: a UDP client stayed with a removed container after a killed DEL

**Found by.** A model acting as a tester. Commit 6a547762 has it too.

**Symptom.** A DEL got SIGKILL between its nftables commit and the deletion of the flows. The repeated DEL succeeded, but a sending client got no answer for 19 s.

**Cause.** The DEL took the ports from the record and the rules, which the first one had removed.

**Fix.** A DEL that finds no UDP mapping while the container's interface exists takes the UDP ports from its configuration. It deletes the flows to them that differ from the current rules.

**Test.** The last step of `TestUDPFlowFollowsEachChangeOfAPublishedPort`.

**Cost.** Such a DEL reads the conntrack table, or has the daemon do so.
