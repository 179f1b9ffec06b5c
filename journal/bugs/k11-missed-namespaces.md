# K11: the gate forgets starting containers and misses namespaces

The documents and the journal listed it as a limit. A released address was reused after a restart although its container was starting, or while only a descriptor kept its macvlan namespace alive.

## Cause

The deadlines were only in memory, and the search read only processes and the host's mounts. Probing of peer IDs ended at 16,384, and began only for a dump of 800.

## Fix

The remaining timeout is saved with the allocation's attributes before the release. `TrackHeldNamespaces` visits every thread, descriptor and mount table. It opens files with `O_PATH` first, and resolves foreign mount points only from the kernel's cache, because containers control those paths. A release waits for it only where no recorded namespace helps. Probing starts at 100 IDs, and ends 16,384 after the last that exists.

Two parts remain. A namespace that only a socket keeps alive has no path. A model acting as a tester reached it with `pidfd_getfd` and `SIOCGSKNS`. A prototype of that visit, outside the daemon, harmed other programs, because the copy keeps a closed socket open. A server that closed and bound its port in a loop failed to bind 54 times during 1,051 visits, against 2 times during 1,059 with only `stat`, which the search already calls. So it was not added. A fix must first select the few sockets that belong to no known namespace: by the kernel's `__receive_sock`, `pidfd_getfd` overwrites a socket's traffic class and priority with the caller's. A restricted scan gets the same input whether or not an unreadable namespace has the address, so it could only stop all reuse. Docker's outstanding releases belong to the Docker driver.

That selection was then tried in a prototype, which took the sockets that no table in `/proc/net` of a known namespace lists. It found the hidden socket, but also all four ordinary ones that were new, only bound, or reset, which the visit would harm. With 600 empty namespaces it took 17 s in each of three runs, for which every such release would wait.

No search of descriptors can be complete. In an experiment, the namespace's only socket was sent over a Unix socket and closed. The namespace and its interfaces lived until that message was discarded, although no process had a descriptor of it. By its author's description, the kernel's new `listns` also omits a namespace that only a socket keeps.

## Tests

`TestReleasedAddressOfAStartingContainerStaysGatedAcrossARestart`, `TestScanFindsANamespaceWithoutAProcessOrAMountIfItIsExhaustive`, `TestScanProbesPeerIDsBeyondTheFirstGap`. `TestScanFindsANamespaceThatOnlyASocketKeepsAlive` and `TestRestrictedScanFindsAMacvlanContainerOrFails` are expected to fail.

## Cost

One `statx` per thread and descriptor of the host at a start, for a command, after a release through the API without a namespace, and once a minute. N186 moved it to the background. The log has a new optional attribute, which earlier releases ignore.
