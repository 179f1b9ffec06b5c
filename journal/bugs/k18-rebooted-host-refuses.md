# K18: a cut-off host refuses after a reboot

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** A cut-off host with free space refuses for 5 s after a reboot, and until its confirmation after 10 minutes of downtime.

**Cause.** Its disk may be an old image.

**Fix.** None is possible without duplicates, which are worse.

- **The first 5 s.** A host that is cut off has the same inputs as a restored image whose network comes up after 3 s, as is usual at boot. An answer would be a duplicate in the second history, which the wait now prevents.
- **After a long downtime.** The host has the same inputs as a cut-off image of that age, for as long as the cut lasts. By [K2's proof](k2-recent-snapshot.md), no address is safe.

A connected host is confirmed by two running peers within a few round trips. It waits longer only where its peers may be outdated too: see [K3](k3-outdated-peers.md).

**Runtimes wait.** Few runtimes repeat a failed start, so the first 5 s should be a delay. Docker's driver already waited. The daemon now gives that refusal the cause `verification_pending`, and the CNI plugin repeats an ADD on it for up to 15 s. A longer timeout in the daemon would have broken the API's limit of 2 s for every caller. `TestAddDuringTheWaitAfterARebootSucceeds` runs the real plugin.

**Alternatives.** The mutations `serve-before-verification` and `allocate-after-long-downtime` are the two possible fixes. The simulator finds a duplicate under each.

**Test.** The expected failures `TestCutOffHostAllocatesAtOnceAfterAQuickReboot` and `TestCutOffHostAllocatesAfterALongDowntime`.

**Cost.** None.
