# N155: a short-lived container with `--ip` waited 3 s for its address

A model acting as a tester found it. Two networks shared the subnet.

**Cause.** Its previous release was deferred, in case the holder was starting on the other network.

**Fix.** The driver remembers the holder's pool. A request from the same pool needs only Docker's list.

**Test.** `TestRestartOnTheSameNetworkWaitsOnlyForAListedHolder`.

**Cost.** A request from another network, or without the engine's API, still waits up to 3 s, because Docker would not repeat a refusal.

**Remainder.** Its expected failure is `TestRestartOnAnotherNetworkIsAnsweredInTime`.
