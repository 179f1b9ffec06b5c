# N553: the tunnel's deleted address returned only after 30 s

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After `ip address flush dev ringlet0`, a loose reverse path filter dropped other hosts' packets until the audit.

**Cause.** The watcher's filter discarded the deletion.

**Fix.** It passes the deletion of the tunnel's addresses, in both families.

**Test.** `TestTunnelCoexistsWithOtherProgramsRules`.

**Cost.** The socket filter also runs for each change of an IPv4 address of the host.
