# N214: a reboot before the raise stopped a later reclaim

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** A voter rebooted at cluster version 3. After the raise, the first death in its three-host site left a gap, and reclaim needed `recover`.

**Cause.** The voter had drawn a boot token, which no round could record before that death.

**Fix.** A host drops the token if it is confirmed below cluster version 4.

**Alternatives.** Drawing no token below version 4 would exempt an image from before the raise that boots after it. A round at the raise would still leave a gap if a host were dead then.

**Test.** `TestRebootBeforeTheRaiseDelaysNoReclaim`.

**Cost.** A voter that is restored and confirmed before the raise has only the protection of version 3.
