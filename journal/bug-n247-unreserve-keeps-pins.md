# N247: the addresses of an ended static reservation stayed pinned

**Found by.** A model that acted as a tester.

**Symptom.** After `unreserve`, each ordinary start that needed a formerly static address waited 0.85 to 1.44 s.

**Cause.** Only a new holder or owner ended a pin.

**Failed attempt.** The end of a static reservation unpinned its unallocated addresses. A container that was stopped at that moment could then lose its address to any start, although a static address is promised to go last. That was worse than the wait, and is undone.

**Still open.** Every pin comes from a container's request, and the host cannot tell a stopped container from a removed one. So a start may take such an address only after the search for another has failed. The wait happens once per address, and only while no reachable host has another. Ending the search once every reachable host has answered could shorten it; that changes the refill protocol, and was not attempted.

**Tests.** `TestUnreserveKeepsEveryPin` fails with the attempt. `TestStartThatNeedsAFormerlyStaticAddressDoesNotWait` is the expected failure.
