# N558: a later interface took an inherited default route

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container joined a and b, left a, and joined c. The default route moved from b to c.

**Cause.** ADD ignored every fallback route, so that a repeated ADD would regain its own routes.

**Fix.** A repeated ADD records which routes its pair had, and ignores only the fallback routes to those destinations.

**Test.** `TestLaterInterfaceLeavesAnInheritedDefaultRoute`.

**Cost.** One more dump of the container's routes in a repeated ADD.
