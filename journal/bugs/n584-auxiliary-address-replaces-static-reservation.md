# N584: an `--aux-address` replaced its own static reservation

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A Docker network turned a static reservation of one address into a full one, so the container with that address could not start again.

**Cause.** The refusal exempted every reservation of exactly that address. Only a shared one, which no container can request, needs the exemption.

**Fix.** It exempts only a shared one.

**Test.** `TestAuxiliaryAddressWithItsOwnStaticReservationIsRefused`.

**Cost.** None.
