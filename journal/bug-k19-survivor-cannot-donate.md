# K19: a lost site's survivors cannot donate before the release (open)

**Found by** a model, in the runs of [recovery-under-churn.md](recovery-under-churn.md). While `recover` waits for a machine in repair, a host refuses starts beside a survivor with free addresses.

**Cause.** A closure locks the ranges of its domain.

**Attempt.** Without the lock on writes (`lock_writes` in the closure model), an address is lost. A survivor reports its ring, then grants a range to a host that has reported too, and the takeover gives it back to the first.

**Why some lock is needed.** The release rests on reports, and a host that has reported cannot tell whether the release has been decided behind a cut. So it must not move those ranges until it learns the result.

**Not tried.** The lock could start later, once every machine has answered a first poll. A machine in repair would then lock nothing, though one that fails between the two polls still would. That adds a phase to the protocol that has given the most duplicates, to shorten a stall that ends with the release.

**What changed.** The refusal advised adding a block. It now says that a site is closed, and that `recover` must finish. Expected failure: `TestSurvivorDonatesBeforeTheRelease`.
