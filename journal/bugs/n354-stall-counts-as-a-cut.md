# N354: a pause or a disk stall at boot counted as a cut

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** A recent snapshot was paused for 6 s before its first link. It then served beside reachable peers, and gave about 80 duplicates. A pause also let old images confirm each other.

**Cause.** The timeouts of the verification included the time in which the host could not ask a peer.

**Fix.** They run on an `env.ActiveClock`. Every 0.1 s it checks that the process runs and that no frame waits for the disk, and it omits any gap beyond 0.25 s. The longest gap is omitted twice, up to 5 s, because links and pulls take seconds to resume. Restarting the timeouts after each stall was not built: a throttled host would never serve.

**Test.** `verification/stall_test.go`, the mutation `stall-counts-as-silence`, and the tester's two scripts with a pause.

**Cost.** A stalled boot that depends on a timeout takes up to 5 s longer than the stall. A host whose disk fails at boot stays `verifying` until the disk works.
