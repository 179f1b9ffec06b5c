# N565: the first request on a connection that was unused for 30 s is refused

**Found by.** A model, as the only refusal of a run with 3,600 daemons of commit 6a547762.

**Symptom.** A client connects to the socket, and sends its first request over 30 s later. It reads `not_ready`, and the request has no effect.

**Cause.** fasthttp applies `IdleTimeout` only after a connection's first request. Before it, `ReadTimeout` runs from the accept. `reportMalformedRequest` then writes a reply although no byte has arrived, which the client later takes for the reply to its request.

**Fix.** A connection that has no input at its accept waits `idleTimeout` for its first byte, and `transferTimeout` starts then. If none arrives, it is closed without a reply.

**Tests.** The three of `unusedconnection_test.go`. `TestTimeoutOfAValidRequestIsNotReportedAsInvalid` asserted the reply after 0 bytes, which was the bug. It now starts at 1 byte.

**Cost.** One more change of a timer for such a connection.
