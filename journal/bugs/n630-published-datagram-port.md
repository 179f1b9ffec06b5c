# N630: a published UDP port 6791 stopped answering

**Found by.** A tester (a model), on real daemons, in the unreleased [datagrams](../datagrams.md).

**Symptom.** A container's published UDP port 6791 silently stopped answering other machines, after an upgrade from 6a547762, or within 5 s of its start if the daemon had no UDP socket.

**Cause.** The daemon exempted the datagram port from all destination NAT, like its TCP port, whether or not it had bound it or a mapping existed.

**Fix.** The exemption and ADD's refusal of that port are deleted. Datagrams are optional, so a mapping always takes precedence. Exempting only a bound socket would have left the upgrade broken, and the refusal would have failed that container's next start.

**Cost.** Such a container receives the sealed datagrams for its host, and their senders dial. A program that binds the port itself, such as Docker's proxy, still fails if the daemon has bound it first; the changelog has that upgrade step.

**Test.** `TestPublishedPortPrecedesTheDatagramPort` fails without the fix.
