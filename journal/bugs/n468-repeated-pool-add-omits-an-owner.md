# N468: a repeated `pool add` omitted a silent owner's containers

**Found by.** A model, in the [independent check](../promise-check.md) of this release.

**Symptom.** For an active CIDR, `pool add` succeeded with an incomplete list of the containers that had their address before, while their host was cut off. The manual tells the operator to rely on that list before opening a firewall.

**Cause.** The command ignored silent owners of an active range, because they had confirmed the plan before. But their answers also make up the list.

**Fix.** The command fails with the exit code 2, says that the CIDR is active, and names a silent owner. The chart repeats only additions that the plan lacks, so it is unaffected.

**Test.** `TestRepeatedAdditionFailsIfItCannotListAnOwnersContainers`.
