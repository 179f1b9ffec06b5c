# N65: after a lost release, the next holder's stop was ignored

A model acting as a tester found it. A container that ran for under a second leaked its address.

**Cause.** Its release could have been the earlier holder's, so the driver dropped it.

**Fix.** The driver asks Docker in the background. It inspects every container, which waits for starts in progress, and releases the address if neither an endpoint nor an interface has it.

The opposite mistake was part of K11: a retried release freed the allocation of a running successor. No Docker release now applies while a scan finds its address on an interface.

**Test.** `TestAmbiguousReleaseAppliesIfDockerHasNoEndpoint` and `TestLateReleaseSparesARunningSuccessor`.

**Cost.** Each Docker release waits for a scan.
