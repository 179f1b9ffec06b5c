# K34: starts take over 10 ms in bursts (open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** Bursts, mass failures and heals make some starts take over 10 ms.

**Cause.** A lack of processor or disk time, and the wait for a donor when a burst exceeds the host's reserve. In the runs of [K17](k17-refusals-under-overload.md) with 130 daemons, none of the 283 late starts in the worst window of `waves-75` had waited for a peer, and none of the 340 in that of `release-check`.

**Fix.** N35, N101 and N154 removed waits in the logic. Processor time is speed work, and was not attempted. The wait for a donor cannot always be avoided: two sites that may both assign an address without a message can assign it twice. So each free address is available to at most one site, and one of three sites has at most a third of them. A larger burst there needs a round trip to another site, which can exceed 10 ms by itself.

**Test.** `TestBurstBeyondTheSitesSpaceIsServedInTime` is expected to fail.

**Cost.** None.
