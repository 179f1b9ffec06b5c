# N28: a second dockerd's `--ip` was taken for an `--aux-address`

A model acting as a tester found it. Containers on two hosts got one address, and `check` passed.

**Cause.** The driver asked the engine at `/run/docker.sock` whether the network existed yet, whichever engine had called.

**Fix.** It uses the API only if the caller's process serves that socket. The same mistake let one engine's list release another's allocation, so those are now named `(other Docker engine)`.

**Test.** `TestDriverAsksOnlyTheEngineThatCallsIt`, `TestRequestOfAnotherEngineIsNeverAnAuxiliaryAddress` and `TestEngineSaysNothingAboutAnotherEngine`.

**Cost.** Requests connect to the engine's socket to read its credentials. For another engine, one behind a proxy, or one outside the daemon's PID namespace, an `--aux-address` is allocated to its network alone, and only the first subnet is used.
