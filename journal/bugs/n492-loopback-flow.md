# N492: a flow to 127.0.0.1 outlived the repair of the firewall

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container with a published port began a UDP flow to the host's 127.0.0.1 while a reload had removed the rules. It still passed 19 s after their repair.

**Cause.** The guard was in a NAT chain, which sees only a flow's first packet.

**Fix.** The guard is a filter chain of priority `raw`. It sees every packet, before the translation that gives a reply the destination 127.0.0.1. The first ADD or repair replaces the chains of an earlier release.

**Rejected.** Two ways to keep the guard during the reload itself, which the repair ends within 5 s:

- A `tc` filter on the host's end would survive the flush, but the plugin `bandwidth` fails on an interface that already has an ingress discipline.
- `nft flush ruleset` skips a table that a process owns. But a saved ruleset then contains that table, and loading it fails.

Neither was built, so the test below marks the time before the repair as an expected failure.

**Test.** `TestFlowToTheHostsLoopbackEndsWithTheRepairOfTheFirewall`.

**Cost.** Two one-byte comparisons for each IPv4 packet, on a host that has published a port.
