# N287: a ServiceCIDR that was created inside a block went unreported

**Found by.** A model that read the code.

**Symptom.** A pod and a Service could get one address, while `ringlet status` on the members said that it knew of no problem.

**Cause.** The Services' ranges were compared with the blocks only at `init`, at a join and at a plan change.

**Fix.** Each daemon compares them with the usable addresses at its start and for each `status`. It logs an error, and shows a notice until the range is removed or reserved.

**Alternatives.** Reserving the range automatically would withdraw the routes of the pods that already run in it, so a mistyped ServiceCIDR could cut off the whole block. Ringlet does not prevent the object's creation.

**Test.** `TestServiceCIDRInsideABlockIsReportedUntilItIsReserved`.

**Cost.** None.
