# K19: a lost site's survivors cannot donate before the release (open)

**Found by** a model, in the runs of [recovery-under-churn.md](../recovery-under-churn.md). While `recover` waits for a machine in repair, a host refuses starts beside a survivor with free addresses.

**Cause.** A closure locks the ranges of its domain.

**Attempt.** Without the lock on writes (`lock_writes` in the closure model), an address is lost. A survivor reports its ring, then grants a range to a host that has reported too, and the takeover gives it back to the first.

**Why some lock is needed.** The release rests on reports, and a host that has reported cannot tell whether the release has been decided behind a cut. So it must not move those ranges until it learns the result.

**Second attempt.** A prototype closed no domain while a listed machine was silent. The survivor then donated, but `recover` never finished in a fleet that always has a host in repair: `TestInventoryOfNamesFinishesWhileSomeHostIsAlwaysInRepair` failed. It was not landed.

**Why no later lock can work.** The documents promise that `recover` finishes once every listed machine has answered once, at any time. Two survivors may answer and be cut off together before the last machine does. The release must then rest on those first answers, and the survivors cannot tell that history from one in which the last machine is still in repair. So the lock must begin with the first answer.

**What changed.** The refusal advised adding a block. It now says that a site is closed, and that `recover` must finish. Expected failure: `TestSurvivorDonatesBeforeTheRelease`.
