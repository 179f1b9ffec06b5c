# N303: the probe socket dropped the answers of many guests

**Found by.** A model that acted as a tester, with ARP responders on tap interfaces.

**Symptom.** With 250 guests on a bridge, 5 of 50 addresses that were released while their guests ran were allocated again.

**Cause.** The scan sent a batch of probes on every tap before it read an answer. The socket held 256 packets, and a guest whose answers it had dropped counted as silent. A reader that was descheduled could also return with answers still queued.

**Fix.** The scan reads after each tap, with a buffer of 4 MiB. At the end it empties the queue and reads the kernel's count of drops. After any loss, every guest counts as one that has not read its probes, so the addresses that it may have stay gated.

**Rejected.** Failing the scan after a drop would let a flood of ARP packets keep every container's address gated.

**Tests.** `TestProbesMissNoAnswerOfManyGuests` and `TestProbeSocketReportsAnOverflow`.

**Cost.** On a host with an open tap, such a flood delays the reuse of addresses without a recorded namespace.
