# N477: a refuted report stayed evidence

**Found by.** A model that acted as a tester, on real daemons of commit 6a547762.

**Symptom.** A host with syncs of 0.7 s ran for 40 s after a mistaken report, and stayed `verified`. When its daemon stopped, its addresses were given away.

**Cause.** Only an answer to the poll made a report void. An answer to the round's probe dropped the evidence, and left no record. A host with a failed disk had the same problem.

**Fix.** Every proof of life from after the start of the round refutes the evidence and voids the report. The announcement of a failed disk may predate a true report, so it only causes a round that probes the host.

**Test.** `TestSlowHostVoidsAMistakenReport`, `TestHostWithAFailedDiskVoidsAMistakenReport`, and the model's rule `void_on_any_proof`.

**Cost.** See [the design](../presence-checks.md#cost), which also lists the failed attempts.
