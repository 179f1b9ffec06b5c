# N60: a second interface took the default route

A model acting as a tester found it. The first interface's default route had a metric.

**Cause.** The plugin relied on EEXIST, which needs equal metrics.

**Fix.** It lists the routes, and adds its own only with a higher metric.

**Test.** `TestSecondInterfaceKeepsTheDefaultRouteAndCarriesItsOwnTraffic`.

**Cost.** ADD lists the container's routes.
