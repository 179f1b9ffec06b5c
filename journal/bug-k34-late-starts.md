# K34: starts take over 10 ms in bursts (open)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** Bursts, mass failures and heals make some starts take over 10 ms.

**Cause.** A lack of processor or disk time, and the wait for a donor when a burst exceeds the host's reserve.

**Fix.** None was attempted yet for these. N35, N101 and N154 removed waits in the logic.

**Test.** `TestBurstBeyondTheSitesSpaceIsServedInTime` is expected to fail.

**Cost.** None.
