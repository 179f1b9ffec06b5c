# N573: DELs dumped the whole nat table, and timed out

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** Beside 20,000 rules like kube-proxy's, 106 and 110 of 110 concurrent DELs whose namespace was gone failed after 5 s, and released nothing.

**Cause.** Without a veth pair, the attachment may be one of `ptp`. The search for its `ipMasq` rules ran `iptables-save -t nat`.

**Fix.** With the nftables backend, the search lists only the chain `POSTROUTING`. In the tester's script, no DEL fails, the slowest takes 0.4 s, and all take 2.0 s of processor time instead of 21 s.

**Alternatives.** The legacy backend still gets `iptables-save`: it reads the whole table for any listing, and `iptables -S` would wait for the xtables lock. A timeout still fails the DEL, because a forgotten rule would masquerade the address's next holder without a sign.

**Test.** `TestDeleteListsOnlyTheChainOfIPMasqRules`.

**Cost.** Two more programs run in such a DEL.
