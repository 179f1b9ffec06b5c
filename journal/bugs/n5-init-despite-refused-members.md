# N5: `init` ignored members that the host refused

**Found.** A model acting as a tester found it. A reinstalled seed with another `exclude` or key founded a second cluster while members kept dialing it. Both clusters gave out the same addresses.

**Cause.** Only a compatible hello counted as a contact. A failed TLS handshake never reached the overlay. A waiting host that was no seed kept its refusal to itself.

**Fix.** Every hello that names a cluster prevents founding for a minute, and so does a dialer with an unknown key. The refusal of any host that the poll reaches ends `init`. That includes a waiting host with `cluster-id`.

**Rejected.** Comparing the blocks: a hello omits added blocks. Counting every unknown key: one mistyped key among 1,800 new hosts would block the founding. So a dialer without a cluster says so in its TLS server name, which is readable whatever the key.

**Test.** `TestInitIsRefusedWhileAnIncompatibleMemberMakesContact`, `TestHostThatIsNoSeedAndKnowsAClusterPreventsInit`, `TestWaitingHostWithAnotherKeyDoesNotPreventInit`, and the mutation `founding-ignores-members`.

**Cost.** Any TLS client that fails the certificate check on the peer port, and, until [N183](n183-unrelated-cluster-prevents-init.md), any cluster that still dials a reused machine, delays a first `init` until a minute after its last attempt. The error names its address. That breaks no promise: such a client cannot be told from a member with another key, for which P40 requires the refusal. A waiting host adds a TLS server name to its dials, which older daemons ignore.

**Later.** Every peer now names its block in its TLS server name, so only a dialer that does prevents `init`. `TestUnrelatedTLSClientDoesNotPreventInit` passes.
