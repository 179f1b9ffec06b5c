# N134: an ordinary start took an address that a request had claimed

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** Without a fault, 19 of 2,000 moves of a static container got 409, because an ordinary start had the address.

**Cause.** The adoption made the address free, and the claim completed later in the same event. Requests run beside the event loop, and a waiting Docker request was even served first.

**Fix.** That of [N36](n36-late-grant-unpinned.md): the address is pinned in the step that adopts it.

**Test.** `TestStartBetweenAdoptionAndClaimLeavesTheClaimedAddress`.

**Cost.** None.
