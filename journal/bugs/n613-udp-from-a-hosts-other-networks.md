# N613: UDP from a host's other networks got no reply through the tunnel

**Found by.** A model acting as a tester, in the fix of N548.

**Symptom.** A client behind `docker0` got no UDP reply from an unmasqueraded container behind the tunnel.

**Cause.** N548's exception ignored the input interface, so the datagram kept a source to which the peer had no route.

**Fix.** A packet keeps its source only if it arrives on an interface that leads to a member, has the advertised address, or has a default route.

**Test.** `TestRoutedReplyKeepsItsSourceAndTimeToLive`.

**Cost.** Two route lookups for each reload, and two rules for each such interface and prefix; not measured. A reply that the network routes through any other interface is translated, as before N548's fix.

**Remainder.** N548's cost during an upgrade stays: inbound UDP arrives on the same interfaces as the replies.
