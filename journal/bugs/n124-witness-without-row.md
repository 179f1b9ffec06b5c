# N124: a serving peer without a row confirmed nobody

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** After most hosts were destroyed, a rebooted survivor stayed `unconfirmed` beside a serving peer.

**Cause.** By reading: only members with a row were witnesses, and that peer's domain had lost its quorum right after admitting it. The random runs that showed it were not repeated.

**Fix.** A node that owns a range is a witness too, because only an admitted host receives one. A peer with neither a row nor a range still is none: it may have all its state from the rebooted host.

**Test.** `TestOwnerWithoutARowIsAWitness`.

**Cost.** None.
