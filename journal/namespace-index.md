# A gate that busy containers cannot stall

## Problem

The scan of commit cc51cfe listed `/proc` until no new process had exited unread. Three fork loops after a wraparound of the PIDs made that fail nearly always, and no released address was reused. It read every namespace and the whole mount table each time, probed 16,384 peer IDs from 800 namespaces on, and could take every descriptor. A scan that blocked was reported nowhere. It also freed the address of a gVisor sandbox, which no interface shows.

## Options

The hard part is a namespace without a peer ID, as with macvlan. The kernel announces neither its creation nor that a process has entered it.

| Option | Result |
|---|---|
| Ask only the recorded namespace and the peer IDs | Its cost depends on the address alone. Rejected as the normal path: the old gate also found a released address in a new, unconnected namespace, and an API allocation may record none. At first kept as the *check*, for the time in which the old gate refused. That [gave a duplicate](new-user-trial.md#third-trial-ringlet-veth-and-the-namespace-index), and the check was [later removed](#removing-the-check). |
| `listns(2)` | Returned ENOSYS on the test kernel. Not built. |
| Cache each process's namespace | Not built: `unshare` changes it without any event. |
| An index fed by netlink announcements, and a search only for unknown namespaces | Chosen |

So success no longer depends on other processes. A scan's cost still does, and a flood of mounts can still delay it. Reading one link per process is the floor of an exact search.

## What each change gains

Means of 30 on a shared machine, with 3,500 mounts and 1,800 processes, so only ratios count:

| Step | ms |
|---|---|
| Read `mountinfo`, which every container start changes | 6.8 |
| `listmount` instead | 0.4 |
| The search of the processes, with 1,250 cached links | 7.1 |
| Of which: each of two listings of `/proc` | 1.3 |
| Of which: the cached links | 2.6 |

Wrong guess: that the index alone would make the scan cheap. In one run on that machine, a static restart took 31-36 ms with it and 34-36 ms without. `listmount` and twice as many cached links brought 14 ms. The index pays with many namespaces.

A scan that is urgent at a quarter of the free addresses took 50% of a core there, before `listmount`. At a half, with it, 26%, and no start was late with either. These two changes were not measured apart.

## Both designs on a busy host

`benchmark-local --suites gate`, commit 36ba864 against cc51cfe: 97% full, 100 starts a second, 1,000 starts per cell, three virtual machines of 8 cores per size.

| Namespaces, fork loops | Design | Late %, recorded | Late %, unrecorded | Static restarts refused of 20, recorded | Static restart, ms | % of a core |
|---|---|---|---|---|---|---|
| 600, 0 | old | 0.3, 0.2, 0.8 | 0.7, 1.2, 2.7 | 0 | 70, 69, 77 | 65, 60, 69 |
| | new | 0, 0, 0.3 | 0, 0.2, 0 | 0 | 34, 33, 38 | 54, 47, 64 |
| 600, 3 | old | 89, 81, 84 | 77, 77, 82 | 19, 17, 11 | 267, 222, 267 | 69, 68, 74 |
| | new | 0, 0, 1.4 | 0, 0, 1.7 | 0 | 35, 33, 40 | 50, 49, 65 |
| 6,000, 0 | old | 2.2, 0.2, 0.2 | 2.6, 0, 0.1 | 0 | 449, 435, 410 | 58, 49, 45 |
| | new | 2.1, 0.3, 0 | 2.0, 0.3, 0 | 0 | 62, 65, 59 | 48, 42, 38 |
| 6,000, 3 | old | 39, 31, 36 | 27, 47, 59 | 2, 2, 18 | 553, 554, 519 | 69, 70, 67 |
| | new | 0.8, 0.9, 0 | 0.4, 0.4, 0 | 0 | 61, 62, 53 | 43, 44, 35 |

The gate added over one point in 4 of 24 cells, by 1.3 to 1.8. With the gate off, cells ranged from 0 to 4.5%, so these runs cannot tell that from noise.

Seven daemons of the testbed shared such a host with 600 namespaces, without fork loops (`generate fill-95 --hosts 7 --fill 0.97 --starts-per-minute 10800000 --duration 15s`):

| Design | Late %, gate off | Late %, gate on |
|---|---|---|
| old | 0.01, 0, 0.02 | 3.41, 13.68, 5.88 |
| new | 0, 0.01, 0.39 | 0.18, 1.35, 0.11 |

## What failed

- With peer IDs for all namespaces, tests that deleted one and ran a command at once began to fail. A closed netlink socket keeps its namespace for a short time, apparently an RCU grace period, and the old scan could not see such a namespace. A scan for a command now waits up to 300 ms for one that has just lost its path, and a claim of a released address retries for 500 ms.
- "Gated while the recorded namespace exists" was dropped on paper. It blocks `docker network disconnect` and every detached interface for the container's life. The rule asks for an interface without an IPv4 address. The bridge plugin creates just that before it asks for an address, so a namespace may claim its own former address.
- A dump of links by peer ID makes the kernel give the host's namespace a peer ID in itself, which other listeners can see. Links are read from inside a namespace where possible, and only where the addresses leave a doubt.
- 32 loops of `unshare --mount` beside 3,000 unseen mounts still block a search for seconds. Released addresses wait, and the refusal names the scan. Following the mount table in the background was not built, because it would run during every burst.

## Removing the check

After 100 ms of a slow scan, a check read the processes and the known mount directories in place of the mount tables. It missed a new namespace without a process or a peer ID that was mounted elsewhere. `TestSlowScanKeepsAnAddressThatHasMoved` reproduced that duplicate.

| Source of new mounts | Result, from the kernel's source |
|---|---|
| `listmount`, `statmount` | Both take `namespace_sem`, the lock on all mounts. |
| fanotify's mount events | They carry only a mount ID, whose path needs `statmount`. |

So commit 09fdc27 removed the check, and with it the record of ended namespaces. [The busy host](../docs/internals/gate.md#cost) does not need it: none of 480 static restarts was refused. The price is that a flood of mounts again delays all reuse, as on cc51cfe.

One `no_space` did not name the scan. A host without peers refuses after 850 ms, and a scan counted as overdue only after 1 s. A refusal now names a running or previous scan of 250 ms. A donor's slow scan is still not named on the host that asked it for space.

Commit 36ba864 took 18, 18, 20 ms for a scan with 600 namespaces and 1,800 processes, and 232, 260, 253 ms for the first. Its daemon took 0.2% of a core when idle, and 1.0 to 1.1% with one release every 3 s (`--suites scan`).

## Docker's static addresses

Docker does not release the IPv4 address of a start whose IPv6 request fails. The holder looked like a container that is still starting, so its address was refused for 5 minutes. But libnetwork's `CreateEndpoint` holds the network's lock from the request until the endpoint is listed. A claim on the same network therefore proves that no other start is in between, and needs no timeout.

libnetwork tries a second subnet only after its own sentinel error, which no remote driver can return. So the driver asks the engine for the network's subnets, and answers for the first pool with an address of any of them.
