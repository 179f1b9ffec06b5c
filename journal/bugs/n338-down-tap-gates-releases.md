# N338: a tap that stayed down gated every later release

**Found by.** A model that acted as a tester. The fix of [N320](n320-guest-runs-between-pauses.md) had caused it.

**Symptom.** A guest's open tap was down. Unrelated releases through the API stayed gated, and the host drained its peers until their starts failed.

**Cause.** Each scan renewed the addresses that such a guest may have.

**Fix.** That renewal is undone. The set is fixed while the tap stays down, as for a paused guest.

**Test.** The case "down throughout" of `TestGuestThatMayHaveRunSinceItsPauseMayHaveALaterAddress`.

**Cost.** An address that is both allocated and released while its guest's tap stays down is not protected. No probe can tell it from an unrelated one. The README lists that under [N310](n310-tap-down.md).
