# N320: a guest that ran between two scans was unprotected at its next pause

**Found by.** A model that acted as a tester. The fix of [N310](n310-tap-down.md) had made it likely.

**Symptom.** A scan saw a new guest's tap still down. The guest then got its address, ran, and was paused. After a release, a container got that address.

**Cause.** The addresses that a silent guest may have were fixed at the first scan that found it silent.

**Fix.** That set is renewed if the guest has read any frame since the latest probes, as a resumed one does, or if its tap has come up.

**Test.** `TestGuestThatMayHaveRunSinceItsPauseMayHaveALaterAddress`.

**Cost.** While a guest reads too slowly, every released address that has no recorded namespace and that no scan has found stays gated.
