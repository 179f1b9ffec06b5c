# N247: the addresses of an ended static reservation stayed pinned

**Found by.** A model that acted as a tester.

**Symptom.** After `unreserve`, each ordinary start that needed a formerly static address waited 0.85 to 1.44 s.

**Cause.** Only a new holder or owner ended a pin.

**Failed attempt.** The end of a static reservation unpinned its unallocated addresses. A container that was stopped at that moment could then lose its address to any start, although a static address is promised to go last. That was worse than the wait, and is undone.

**Why a wait remains.** Every pin comes from a container's request, and the host cannot tell a stopped container from a removed one. So for a day, a start may take such an address only after the search for another has failed. The wait happens once per address, and only while no reachable host has another.

**Second failed attempt.** A waiting start took a pinned address as soon as its matchmaker had answered that it knew no source. The wait fell below 100 ms, but `TestBurstWaitsForAPeerInsteadOfTakingAPinnedAddress` failed: an ordinary start of a burst got the stopped container's address. A matchmaker's tables are estimates, so that answer proves nothing. It was not committed.

Asking every host instead would cost a reply from each, and still miss a grant that is between two of them. A single silent host would also bring the whole wait back, because it may be a donor that answers just before the deadline.

**Fix.** A pin expires 24 hours after the release. The address then remains its host's last choice, but a start takes it without a search. [Pins travel in the ring](../pins.md#options-for-the-expiry) says why it does not become an ordinary address.

**Cost.** After that day, a burst that outruns its host's refill can take the address, although a peer has others. A restart of the daemon begins the day again.

**Tests.** `TestUnreserveKeepsEveryPin` fails with the first attempt. `TestStartThatNeedsAFormerlyStaticAddressDoesNotWait` checks a start after the expiry. `TestStartThatNeedsARecentlyStaticAddressDoesNotWait` is the expected failure for the wait that remains, a minute after `unreserve`. `TestExpiredPinIsTheLastChoiceAndNeedsNoSearch` checks the order and the start of the lifetime.
