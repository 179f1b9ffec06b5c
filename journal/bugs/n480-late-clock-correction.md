# N480: a day-old snapshot counted as recent if its clock was corrected late

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** A cut-off machine booted with the time that its disk had saved, and NTP stepped its clock 1 s after the daemon's start. The host served 4 s later, and reissued 3 of 3 addresses that a peer held.

**Cause.** The downtime was measured once, at the daemon's start.

**Fix.** The progress of a boot keeps the latest time at which the machine may have booted for a short downtime. Until its confirmation, the host compares that with the wall time less the uptime before each decision, and four times a second. A host that already serves becomes `unconfirmed`, records the long downtime, and stops touching `last-alive`. A step backwards changes nothing.

**What remains.** While the clock is still wrong, the host has exactly the inputs of a quick reboot ([K2](k2-recent-snapshot.md)).

**Test.** `TestOldImageStopsServingOnceItsClockIsCorrected`, and the model's rule `measure_downtime_again`.

**Cost.** A host that serves without a confirmation stops if its clock steps forward by about 10 minutes.
