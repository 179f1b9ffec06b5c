# N708: a snapshot with the old executable serves after a raise, if hosts have joined since (open, part of N478)

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. Without the joins, 0 of 25 snapshots served.

**Symptom.** Four hosts ran 6a547762, and one got a snapshot. The fleet was upgraded, 24 to 40 hosts joined, and the version was raised. The snapshot booted within 10 minutes, served after 5 s, and duplicated an address.

**Cause.** Only a host's neighbors record that it has run at version 6, and they tell the old daemon so only when it dials them. The snapshot dials the members that it knows, and none of those was a neighbor any longer. The neighbors do dial it, but the old daemon takes no such notice from a dialer.

**Why it is open.** Every member would need that record, which is a new replicated fact. That was not tried. Waiting 10 minutes between the last upgrade and the raise avoids the case, because the snapshot is then too old to serve unconfirmed.

**Test.** `TestOldDiskIsSupersededAfterHostsHaveJoined` is an expected failure of N478, on simulated overlays: after 60 joins, no peer names a clone to the old disk. Its control has no joins.
