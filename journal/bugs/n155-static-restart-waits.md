# N155: a short-lived container with `--ip` waited 3 s for its address

A model acting as a tester found it. Two networks shared the subnet.

**Cause.** Its previous release was deferred, in case the holder was starting on the other network.

**Fix.** The driver remembers the holder's pool. A request from the same pool needs only Docker's list.

For another network, the release of an `--ip` makes the driver wait in the background for Docker's running operations. If no endpoint has the address then, the deferral ends. Twelve runs that alternated between two networks took 0.6 to 0.9 s each, instead of about 3 s.

**Tests.** `TestRestartOnTheSameNetworkWaitsOnlyForAListedHolder` and `TestRestartOnAnotherNetworkIsAnsweredInTime`.

**Cost.** Each container with `--ip` that ends before a scan has found it costs one inspection of every container.

**Why the rest stays.** If the next start begins before Docker has settled, the inspection waits for that start, which waits for the driver. Without the inspection, a holder that has ended and one that is still starting after a repeated release cause the same calls and the same list. So the request waits up to 3 s, as it does without the engine's API, because Docker would not repeat a refusal. The expected failure is `TestRestartOnAnotherNetworkIsAnsweredInTimeWhileDockerIsBusy`.
