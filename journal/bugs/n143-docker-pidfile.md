# N143: a dockerd with another `--pidfile` counted as stopped

A model acting as a tester found it. `--aux-address` was not reserved, and collection skipped Docker.

**Cause.** Only `docker.pid` showed that a connection would not start dockerd.

**Fix.** Without that file, the daemon looks for a dockerd that has the listening socket open.

**Test.** `TestDriverAsksOnlyTheEngineThatCallsIt`.

**Cost.** A search of `/proc` for each question while the socket exists and dockerd is stopped.
