# N522: `leave` lost the history

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** The three hosts of a site left 20 s apart, and its records were gone. A single host that was switched off as soon as `leave` returned lost its last seconds.

**Cause.** Only the daemon's shutdown copied the last events, for 300 ms and after the reply. Copies to another site began below three hosts, at 4 KiB/s.

**Fix.** `leave` returns once every stored segment is on another host. The leaving host accepts no more copies, so two that leave together cannot rely on each other. It copies without a rate limit, and its recipients accept even if their member table lags. A cut gives `leave_unconfirmed`, and the daemon retries. A retired site's segments had no holders once its borrowed voters had left, so the members of all sites now take their place.

**Cost.** A leave takes a few more round trips. The last hosts of a site send their whole store, at up to 1 MiB for each round trip.

**Test.** `TestRetiredSiteKeepsItsHistory`, `TestHandoverOutlastsTheRetirementAndACut`, `TestLeaveEndsIfNoHostAcceptsTheHistory`.
