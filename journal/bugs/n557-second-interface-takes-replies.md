# N557: a second interface made the first unreachable from its block

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** With a strict `rp_filter`, the first interface's replies to the second one's block were dropped.

**Cause.** The interface with the default route has no source rule, so its replies followed the second one's route.

**Fix.** A later pair that takes a route adds a source rule for the pair that has the default route, and deletes it in its own DEL.

**Test.** `TestFirstInterfaceRepliesToTheBlockOfTheSecond`.

**Rejected.** A source rule for every pair would add requests under the kernel's global lock to each start.

**Cost.** One dump and two requests for each family of such a later interface. The first pair's replies to that interface's destinations (N617) then ignore the `mtu` of its configured routes.
