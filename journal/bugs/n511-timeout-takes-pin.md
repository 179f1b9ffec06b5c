# N511: after a pause, an ordinary start took a released static address

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A daemon was paused for 2 s while starts waited for a grant. One of them then got a pinned address, with the block 98% free.

**Cause.** `refuseOverdue` took a request's timeout as proof that no host had another address.

**Fix.** A start takes a pinned address only on an isolated host, or after a recent last resort was refused and no grant has arrived since. That answer does not count past the request's deadline, because a pause may have left a later one unread. A deferred address, which the same flag had permitted, is still taken at the timeout.

**Failed attempt.** Counting only a matchmaker's answer "no source" failed `TestOwnPinnedAddressDoesNotPreventTheRepairOfALostReport`. Other groups count the requester's own pinned address, so they remain sources and refuse each order. A last resort that every source refuses now counts too. Ending that evidence when a matchmaker reopened the order failed seed 1464 of the campaign, for the same reason.

**Cost.** A start whose orders get no answer in time is refused, although a pinned address is free. Its caller can repeat it.

**Test.** `TestPauseOfWaitingStartsLeavesThePinnedAddress`, which the mutation `timeout-takes-pin` fails.
