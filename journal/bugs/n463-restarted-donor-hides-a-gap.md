# N463: a restarted donor hid a gap of the history

**Found by.** A model, in the [independent check](../promise-check.md) of this release.

**Symptom.** `lookup --at` said that no container had an address, as a complete answer, while its owner was cut off and a container there had it. The address's previous owner had restarted.

**Cause.** At its start, the recorder took every range of `ListNodeRanges` for owned. That list also has the ranges that the host has authored, and so all that it has given away. The search then took the donor's records for the owner's.

**Fix.** The first ranges pass through the same function as every later change, which checks the owner. No release has written such a segment.

**Test.** `TestRestartedDonorReportsAGapForAnUnreachableOwner`.
