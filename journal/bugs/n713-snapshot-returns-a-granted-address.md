# N713: a restored snapshot gave a replaced container an address that it had granted

**Found by.** A tester (a model), on real daemons, in 4 of 4 runs. The first attempt at [N705](n705-deferral-changes-former-address.md) caused it; commit 6a547762 does not have it.

**Symptom.** Two hosts were cut off together. The first got a snapshot while `web` ran. Then `web` ended, and a burst on the second host took its address. The first was restored and reconnected, and its runtime sent a DEL and an ADD. `web` got its former address, although the host had others.

**Cause.** That attempt exempted from the deferral every address that was allocated at the boot.

**Fix.** The attempt is undone. A changed address is better than a duplicate.

**Test.** The case "allocated in the image" of `TestImageDoesNotReturnAReleasedAddressThatItHasGranted` fails with the attempt.

**Cost.** N705 is open in full.
