# N642: replies that arrived on a second default interface were translated

**Found by.** A model acting as a tester, in the fix of N613.

**Symptom.** If the router sent an unmasqueraded pool to a host's second interface, the pool's containers behind the tunnel had no outside connection. After a move of the default route, the same held until the next audit.

**Cause.** A route lookup found only the preferred default route, and no event announced a route with a gateway.

**Fix.** The reload's dump collects every next hop of every default route, in all tables. A change of a default route causes a reload.

**Test.** `TestRoutedReplyKeepsItsSourceAndTimeToLive`.

**Cost.** One reload for each change of a default route, on a host with a tunnel.
