# N103: a busy host's destruction made recover forget every answer

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A host on which containers were stopping answered, and was destroyed. `recover` then waited again for a host that had answered and gone into repair.

**Cause.** Its latest scan had addresses that it had released since, so it claimed to need an inspection, and the baseline tracked it as a survivor.

**Fix.** A gated address that the host owns is protected, because the takeover leaves it with that host. Only one that it does not own needs the inspection. The tracking of survivors is gone; see [K1](k1-name-matching.md).

**Test.** `TestGatedAddressThatTheHostOwnsIsProtected`.

**Cost.** None.
