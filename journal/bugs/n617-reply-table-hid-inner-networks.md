# N617: a second interface cut a container's inner networks off from its first address

**Found by.** A model acting as a tester, in the fix of N557.

**Symptom.** Replies from `eth0`'s address to an inner bridge, as with Docker in Docker, left through `eth0`.

**Cause.** The reply table had a default route, which hid every route of the main table.

**Fix.** The table has only the later interface's destinations.

**Test.** `TestFirstInterfaceRepliesToAnInnerNetwork`.

**Cost.** One request for each such destination.

**Remainder.** The table still hides an inner network that lies within one of those destinations.

**Expected failure.** `TestFirstInterfaceRepliesToAnInnerNetworkWithinTheBlockOfTheSecond` shows what remains.
