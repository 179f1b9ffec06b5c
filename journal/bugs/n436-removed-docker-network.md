# N436: the removal of a Docker network failed a collection

**Found.** A model acting as a tester ran `ringlet gc --runtime docker` beside loops that create and remove networks.

**Cause.** Collection lists the networks, and then inspects each. Docker answers 404 for one that was removed in between, and any error ended the run.

**Fix.** After a failed inspection, the networks are listed again. One that is no longer listed has no endpoints, and is skipped. Trusting the status 404 alone was rejected: a proxy in front of the API can send it for a network that exists, and its containers would count as leaks.

**Test.** `TestOnlyARemovedDockerNetworkNeedsNoInspection`.
