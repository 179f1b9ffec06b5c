# N347: proxy ARP returned only after 30 s

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it.

**Symptom.** After another program had disabled `proxy_arp` on the containers' bridge, they could not resolve other hosts' containers until the next audit.

**Cause.** The socket filter dropped the kernel's message about that setting.

**Fix.** That message causes a reload.

**Test.** `TestProxyARPReturnsWithoutAnAudit`.

**Cost.** A host with such a bridge reloads its routes when any interface loses the setting.
