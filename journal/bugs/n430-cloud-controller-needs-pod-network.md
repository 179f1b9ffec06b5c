# N430: Ringlet and a cloud controller waited for each other

**Found by.** A model that replayed other projects' bug reports on 4c224661.

**Cause.** The agent waited for the removal of the cloud provider's taint, even if the value `site` made the zone label unnecessary. A controller on the pod network then never started.

**Fix.** The agent waits only for a value that it needs and lacks: the zone label without `site`, or the `providerID` if that is the machine's ID. It cannot guess either, because a site is permanent and a machine ID is evidence. Its message names the value that ends the wait.

**Test.** `TestUninitializedNodeWaitsOnlyForAValueThatItLacks`.
