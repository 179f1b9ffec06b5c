# N56: DEL failed while the xtables lock was held

A model acting as a tester found it. The container had never had a firewall rule.

**Cause.** The search for rules of `ptp` used `iptables -w -S`, which waits for the lock.

**Fix.** It uses `iptables-save`, which does not.

**Test.** `TestDeleteWithoutRulesNeedsNoXtablesLock`.

**Cost.** None.
