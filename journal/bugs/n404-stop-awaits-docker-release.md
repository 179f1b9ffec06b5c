# N404: a deferred Docker release made CNI starts fail during a restart

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** After a short-lived Docker container, a stop took up to 3 s without the API socket, so a `podman run` failed.

**Cause.** The daemon closed its API before it waited for the driver's deferred releases.

**Fix.** After a signal it first stops the driver, and serves the API until those releases have ended.

**Test.** `TestAPIServesWhileAStoppingDaemonAwaitsADeferredRelease`.

**Cost.** The signal no longer cancels the driver's queries, so a dockerd that does not answer can delay the stop by 5 s. The API serves meanwhile.
