# N305: a refused claim's delayed copy took a released static address

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A request for a static address ended with `address_in_use`. The holder then stopped, and the address moved to the refused host. With that host cut off, the static container could not restart.

**Cause.** A regression. A repeated claim takes several paths, and a paused relay delivered its copy after the refusal. The owner took it for a new claim.

**Fix.** Each claim carries the time at which it began. The owner keeps at least its last 4,096 refusals, and gives a later copy the same answer. It answers instead of dropping the copy, because the first reply may be lost. Comparing the times of sending would not do: the delayed copy can be the later one, and a restart resets the sender's clock.

A restart of the owner empties the table. A copy that arrives after that is served like the claim of a request that has timed out.

**Test.** `TestDelayedCopyOfARefusedClaimTakesNoAddress`.

**Cost.** Up to 9 bytes per claimed address.
