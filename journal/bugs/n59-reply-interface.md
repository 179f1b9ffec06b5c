# N59: replies left by the other interface

A model acting as a tester found it. The second interface had the default route and the first had the block's, so a reverse path filter dropped the replies.

**Cause.** An interface with the default route got no source rule.

**Fix.** It gets one whenever another interface has a route.

**Test.** `TestSecondInterfaceKeepsTheDefaultRouteAndCarriesItsOwnTraffic`.

**Cost.** ADD lists the container's routes.
