# N175: ADD waited for as long as the xtables lock was held

A model acting as a tester found it. The container had a published port.

**Cause.** `portmap` ran without a deadline.

**Failed attempt (cc2079e).** During an ADD its process group ends at the deadline, and the ADD fails with code 11. The record stays, so the DEL or the daemon removes any rules.

**Test.** `TestAddDoesNotWaitForABlockedPortmap`.

**Cost.** A slow iptables now fails a start that would have succeeded late. The deadline grows by 0.25 s for each mapping after the first, since a large range of ports could otherwise never start.

**Open.** The attempt caused [N201](n201-concurrent-published-ports.md) and is undone. 110 concurrent runs of `portmap` need over 2 s of 4 cores, so any such deadline refuses healthy starts. The test is now an expected failure.

**Second failed attempt.** The ADD ended `portmap` at the deadline only if `/proc/locks` had shown it waiting for one holder for a second. That passed both tests, but Podman sends a DEL before it reports a failed ADD, and the DEL needs the same lock. With the lock held for 8 s, `podman run` failed after 8.2 s, where it now succeeds after 8.2 s. A DEL that does not wait would free the address while its rules may exist, which is [N39](n39-stale-port-mapping.md).

**Fix.** `ringlet-veth` [no longer runs `portmap`](../port-mappings.md), and takes no xtables lock (`TestPublishedPortNeedsNoXtablesLock`). A chained `portmap` still waits for it.

**Expected failure.** `TestChainedPortmapDoesNotWaitForTheXtablesLock` shows what remains.
