# N175: ADD waited for as long as the xtables lock was held

A model acting as a tester found it. The container had a published port.

**Cause.** `portmap` ran without a deadline.

**Failed attempt (cc2079e).** During an ADD its process group ends at the deadline, and the ADD fails with code 11. The record stays, so the DEL or the daemon removes any rules.

**Test.** `TestAddDoesNotWaitForABlockedPortmap`.

**Cost.** A slow iptables now fails a start that would have succeeded late. The deadline grows by 0.25 s for each mapping after the first, since a large range of ports could otherwise never start.

**Open.** The attempt caused [N201](bug-n201-concurrent-published-ports.md) and is undone. 110 concurrent runs of `portmap` need over 2 s of 4 cores, so any such deadline refuses healthy starts. Watching the holder of the lock in `/proc/locks` was not tried. The test is now an expected failure.
