# N487: a controller of another account reports running machines (partly open)

**Found by.** A model that audited the manual's limits, by reading. We reproduced it in the simulator, and not with a real controller.

**Symptom.** A termination controller that asks the wrong account or region finds no machine, so each deletion of an object becomes a report. Connected hosts refute theirs. A host that is cut off is reclaimed while it runs.

**Cause.** Each report was judged alone, even when the same inventory had just been proved wrong about other hosts.

**Fix.** Each query about unreachable hosts includes up to 8 verified and 8 void active members of the domain as controls. If two are reported, the answer is no evidence, until a round has suspended them or voided their reports. If two void ones are reported, the reports about the unreachable hosts become void as well, so they stay harmless once the inventory is corrected. This covers every fence hook.

**Test.** `TestInventoryThatReportsRunningHostsReclaimsNoCutOffHost`, and `TestTrueReportsCountBesideOneMistakeAndInAMassTermination` for the other direction.

**Cost.** Up to 16 more hosts in such a query, and no further run of the hook. A true report about a suspended host waits for one round if two active hosts have died too. While an inventory lists two running hosts of a site, the hosts that die there need `ringlet reclaim`.

## What remains

The controller may delete the cut-off host's object first, or only that one, as a health check does. The site may also have fewer than two other hosts, or the sample may miss the few reported ones before a sweep has found them. In the first case every input equals that of a true termination: the object, its finalizers, the user who removed one, and the host's silence. P159 requires a reclaim then, so no rule can refuse it. A limit on the rate of reports would not help either, because one report suffices. Nor would a delay: the cut can outlast any, and P159 bounds it. The host's own lease in Kubernetes proves nothing, because the same cut can stop it. Only a second source, such as the cloud's own API, could tell the two apart. `TestWrongAccountThatReportsOnlyACutOffHostReclaimsNothing` is an expected failure.
