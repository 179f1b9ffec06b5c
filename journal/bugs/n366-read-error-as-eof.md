# N366: the command reported every read error as EOF

**Found by.** A model that examined one failure of `TestMigrationFromHostLocalWithBridge`, in which `ringlet init` got "EOF" from a new daemon.

**Cause.** fasthttp replaces any error before the first byte of a reply with `io.EOF`. So a reset, which shows that the daemon has not read the whole request, looked like a close after it had.

**Fix.** The client reads the first byte itself.

**Test.** `TestResetConnectionIsNotReportedAsEOF`.

**Cost.** None.

**Unexplained.** The failure itself did not recur in 700 runs, nor in 330 more `init` commands and 235,000 requests to new daemons on a busy machine. The server closes a connection without a reply only at its shutdown, at its limit of connections or descriptors, or after a failed read or write. The daemon's log had neither a stop nor a panic. A review of the code that closes raw descriptors found no double close, and a trace of the test had no `EBADF`. A `SIGKILL` from outside would fit. The test's output now says whether the daemon had exited, and how.
