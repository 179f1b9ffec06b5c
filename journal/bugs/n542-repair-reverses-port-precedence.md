# N542: the repair gave a port back to an earlier container

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container took over a host port while the daemon restored the rules after a firewall flush. The earlier container then got the connections for good. Rarely, two ADDs during one periodic repair did the same.

**Cause.** `hostport.Repair` inserted the recorded rules at the head of the chain, before those of an ADD that had committed since its reads. It also took an ADD that had not yet written its record for the oldest.

**Fix.** The repair appends the rules, and does not move those whose record it has recovered in the same pass. A commit against the listing's generation ID was rejected, because other programs' commits could then prevent the repair.

**Test.** `TestRepairAfterAFlushKeepsTheRulesOfAnOverlappingAddFirst` runs both interleavings.

**Cost.** A rewrite now leaves rules without a usable record first instead of last. That matters only for a shared port, if the runtime directory is full or was just deleted, or until the scan removes a mapping to a released address.
