# N307: `adopt-state` revived an identity whose addresses had been taken over

**Found by.** A model that acted as a tester of `recover`, on real daemons.

**Symptom.** A survivor of a lost site had its state set aside as moved. After `recover`, the operator adopted that state, as `status` advised. The host started cut off, and returned addresses that another host held.

**Cause.** The command discarded the current state, which alone showed that the old identity had ended.

**Fix.** It refuses if the current state shows that identity as fenced, as retired, or in a domain whose recovery has finished. The first version read only the current state, and the tester's script got past it through `leave`, which sets that state aside. So the command also reads each state that was set aside later.

**What remains.** If the daemon stopped before the takeover, no file of the host shows the takeover. The adopted state then equals one that boots cut off after false evidence (K31).

**Test.** `TestAdoptStateRefusesAReclaimedIdentity`.

**Cost.** The command reads those logs once more.

**The remainder is fixed.** The adopted identity served while cut off only because `last-alive` was recent. But its successor, or a plain `cp`, may have touched that file, and a machine that was destroyed a minute ago can already be reclaimed. Every adoption now marks the downtime as long, so the host returns no address until a peer or `confirm-state` confirms it. A first version did so only if the host had used another identity since, and missed a data disk that moves to a replacement machine. Test: `TestAdoptedStateAllocatesNothingUntilAConfirmation`, and the mutation `adopted-state-serves-unconfirmed`. The cost is that wait, which only a host that is cut off notices.
