# N148: `reclaim` accepted a running host whose links were refused

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A host returned with an old daemon after the version was raised. Its peers refused it and listed it as unreachable, and `reclaim --destroyed` succeeded: 5 duplicates.

**Cause.** The guards took a refused handshake for silence.

**Fix.** Reports list their senders' refused links, as for [K9](k9-import-guards.md). The command is refused if one has the endpoint of a declared host, unless a reachable member has that endpoint now.

**Test.** `TestReclaimIsRefusedWhileADaemonAtTheEndpointIsRefused`.

**Cost.** Such a host can be reclaimed only a minute after its daemon has stopped. `status` still lists it as unreachable, beside the refusal.
