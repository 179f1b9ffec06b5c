# N186: many open descriptors make a host refuse starts

A model acting as a tester found it. An unprivileged container had 500,000 descriptors. ADD failed for 6 s after a restart, and static restarts failed. With 4.5 million, `block add` was refused.

## Cause

The fix of K11 ran its search of all descriptors inside the scan that every request and command shares.

## Fix

The search has its own goroutine. A scan waits 200 ms for it, and not at all while searches are slow. Only a released address that has no recorded namespace, and that no scan has found, stays gated until a search that began after its release has ended.

In one run of the tester's script each, the first ADD succeeded after 0.41 s, and `block add` took 0.25 s.

Scans that no request needed still waited for the search, and then paused as long. That delayed all other gated addresses, and made starts late on a nearly full host ([figures](../cost-of-the-fixes.md)). Such a scan now only starts the search.

The first scan's gap has no complete fix unless the kernel lists its namespaces. Until the search ends, the daemon has the same inputs with and without a hidden namespace, and any container can prolong the search. Waiting for it was this bug. The gap is narrower since the search visits 128 threads and descriptors of every process first, then the mount tables, and the rest last. A few large processes thus hide only the namespaces that they hold themselves.

Newer kernels do, with `listns`, whose cost does not depend on the number of descriptors. A first scan that uses it was written, but the test machine's kernel returned `ENOSYS`. The code could not be tested, so it was not committed. A later test machine, with Linux 7.3, returned `ENOSYS` too. That fix remains to be tried on a kernel that has the call.

## Tests

`TestScanAwaitsTheSearchOnlyForAStartACommandOrARequest`, `TestScanFollowsABackgroundSearch`, `TestSlowHolderSearchDelaysOnlyOneScanBriefly`, `TestPendingSearchDelaysOnlyTheReleasesThatNeedIt`, `TestSearchVisitsAProcessWithManyDescriptorsLast`. `TestAddressThatOnlyTheFirstSlowSearchFindsIsNotAllocated` is expected to fail.

## Cost

A container can still delay the reuse of exactly those addresses. Where the search is slow, the first scan and commands miss a hidden namespace until a search has reached it. That matters for an address that was configured there without an allocation.

## A further attempt

`listns` still returned `ENOSYS`, on Linux 7.3. The daemon does know that its search is unfinished, but it can only wait or serve, and any container can prolong the wait. A restart is not affected by a namespace that an earlier daemon of that boot has found, since the kernel keeps its peer ID.
