# N657: waves stay frequent in the first second of a saturation (not changed)

**Found by.** The model that fixed [N655](n655-deadline-counts-starved-time.md), in a profile.

**Symptom.** On a fleet that had just run out of processor time, waves took about 8% of the samples.

**Cause.** The first waves of a load have the short interval of a burst.

**Attempt.** Without the burst, our runs showed no gain, and every busy fleet's first records would take 1 s instead of 0.1 s; see [the design](../starved-deadline.md#options).

**Test.** None. This is a cost, and no broken promise was traced to it.
