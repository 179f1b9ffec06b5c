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

## Waiting only for a namespace that is known to exist

The daemon need not choose between always waiting and never waiting. A veth pair, or an interface that was moved, gives its namespace a peer ID, so the hidden ones have an interface that was created there, as the macvlan and ipvlan plugins do. A macvlan interface that is up adds its hardware address to its parent's unicast filter, which the host can list. So until the first search has ended, a scan that stops waiting for it fails if that filter has an address that no indexed namespace has (`netns/macvlan.go`). An unprivileged process cannot add one.

A real daemon started beside 2 million descriptors and a namespace that only a late descriptor held, with a macvlan interface and 199 of the block's addresses. Each case ran once, on two cores:

| Daemon | First new address | After |
|---|---|---|
| Before | One of the 199 | 0.25 s |
| Now | The next unused one | 23 s |
| Now, without that interface | An unused one | 0.27 s |

`TestMacvlanIsHiddenUntilASearchFindsItsNamespace` and `TestScansFailUntilTheFirstSearchOnlyBesideAHiddenMacvlan` cover it.

**Cost.** On a host with such an address, a container can again delay the first allocation after a start. A filter entry of another origin, such as a manual `bridge fdb add ... self`, has the same effect. If the search takes under 200 ms, nothing is read.

## Macvlan interfaces without a filter entry

A model that tested that fix got the duplicate with a macvlan interface in `passthru` mode, and with one on a VXLAN parent, whose filter the kernel does not list. But each interface that is up joins 224.0.0.1, and so adds a reference to that multicast address of its parent, which `/proc/net/dev_mcast` counts. The scan now also fails if a VXLAN or promiscuous interface has more references than its own groups, its lower interfaces and the known upper ones explain (`netns/multicast.go`). `TestMacvlanWithoutAFilterEntryIsHiddenUntilASearchFindsItsNamespace` shows it.

The count is not used on other interfaces, because a network card's driver may hold a reference too (`__dev_mc_sync`; the test machine has no such card). On such a card, a running packet capture has the cost above.

**Still open.** A macvlan interface that is down changed neither the filter, that count nor the promiscuity of its parent. So until the search ends, the daemon has the same inputs with and without it. An ipvlan interface may add a reference, but on a card that equals the driver's, and the test machine has no ipvlan. The same holds for `passthru` with `nopromisc`, or beside another upper interface of a card. `listns` is the complete fix, and still returned `ENOSYS` there.
