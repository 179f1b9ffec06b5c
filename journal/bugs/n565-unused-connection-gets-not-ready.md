# N565: the first request on a connection that was unused for 30 s is refused (open)

**Found by.** A model, as the only refusal of a run with 3,600 daemons of commit 6a547762.

**Symptom.** A client connects to the socket, and sends its first request over 30 s later. It reads `not_ready`, and the request has no effect.

**Cause.** fasthttp applies `IdleTimeout` only after a connection's first request. Before it, `ReadTimeout` runs from the accept. `reportMalformedRequest` then writes a reply although no byte has arrived, which the client later takes for the reply to its request.

**Next.** Let `connection` wait up to `idleTimeout` for its first byte, start `transferTimeout` only then, and close an unused connection without a reply. `TestTimeoutOfAValidRequestIsNotReportedAsInvalid` asserts today's reply for 0 bytes, so that case must change too. No fix has been tried.

**Test.** `TestFirstRequestIsServedOnAConnectionThatWasUnusedForTheTransferTimeout` is expected to fail.
