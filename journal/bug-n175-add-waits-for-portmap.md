# N175: ADD waited for as long as the xtables lock was held

A model acting as a tester found it. The container had a published port.

**Cause.** `portmap` ran without a deadline.

**Fix.** During an ADD its process group ends at the deadline, and the ADD fails with code 11. The record stays, so the DEL or the daemon removes any rules.

**Test.** `TestAddDoesNotWaitForABlockedPortmap`.

**Cost.** A slow iptables now fails a start that would have succeeded late. The deadline grows by 0.25 s for each mapping after the first, since a large range of ports could otherwise never start.
