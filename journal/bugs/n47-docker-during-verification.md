# N47: `--restart always` containers stayed exited after a cut-off reboot

A model acting as a tester found it. Docker never repeats a refused start.

**Cause.** The driver waited 1.2 s for a verification of 5 s.

**Fix.** It waits for the end of the verification, at most 15 s.

**Test.** `TestDockerStartWaitsForTheVerificationAfterAReboot`.

**Cost.** Such a request can exceed 2 s. A host that ends as `unconfirmed` still refuses it.

**Remainder.** That refusal is [K18](k18-rebooted-host-refuses.md), which has the proof. Its expected failure is `TestDockerStartSucceedsOnACutOffHostAfterALongDowntime`.
