# N619: the export of a last resort delayed the next last resort

**Found by.** The simulator's campaign, with seed 774018712 on commit `ab2c63d1`. A model traced it.

**Symptom.** A burst on a one-host site needed all 75 unused addresses. Its last start was refused 0.1 s before the address arrived.

**Cause.** The first last resort got only some of the remaining addresses, because two matchmakers had counted the same one. A part of it was an export. Any pending export raised the delay of a last resort from 600 ms to 1.25 s, so the host went back to ordinary orders, which could get nothing.

**Fix.** Only the export of an ordinary order raises the delay for all waiters. That of a last resort does so for as many as that order covers. No message changes.

**Rejected, not built.** Ignoring the exports of last resorts. The host would then order again for the waiters that they cover, and end pins needlessly.

**What remains.** [N465](n465-depot-burst-misses-the-last-address.md): a further round must still fit before the deadline. In 96 simulated bursts for the last 3 to 5 addresses, all pinned, with round trips of 80 to 200 ms between sites, 72 had a refusal without the fix and 34 with it. With the fix, that was 3 of 48 up to 140 ms, and all 16 at 200 ms. In one traced case, a small site's matchmaker refused a last resort while its only donor was busy with an export.

**Test.** `TestExportOfALastResortDoesNotDelayTheNextOne` fails in all 4 cases without the fix. The seed passes with it.
