# N718: after a firewall reload, a chained `portmap`'s port does not answer on 127.0.0.1 (open)

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. It follows from N492's fix; commit 6a547762 does not have it.

**Symptom.** Both `ringlet-veth` and a chained `portmap` had `portMappings`. After `nft flush ruleset`, and a restore of the saved rules a second later, the port answered only on the host's other addresses.

**Cause.** The daemon's repair runs between the flush and the restore. It sees no mapping of `portmap`, and clears `route_localnet`, which the restored rule needs.

**Why it is open.** Leaving the setting on during a flush is N492. Setting it again when such a rule returns was not tried.

**Test.** `TestLoopbackClientOfAChainedPortmapAfterAFirewallReload` is the expected failure, and also tests the workaround.
