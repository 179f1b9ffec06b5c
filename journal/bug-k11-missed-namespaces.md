# K11: the gate forgets starting containers and misses namespaces

The documents and the journal listed it as a limit. A released address was reused after a restart although its container was starting, or while only a descriptor kept its macvlan namespace alive.

## Cause

The deadlines were only in memory, and the search read only processes and the host's mounts. Probing of peer IDs ended at 16,384, and began only for a dump of 800.

## Fix

The remaining timeout is saved with the allocation's attributes before the release. `TrackHeldNamespaces` visits every thread, descriptor and mount table. It opens files with `O_PATH` first, and resolves foreign mount points only from the kernel's cache, because containers control those paths. It runs within a scan only where no recorded namespace helps. Probing starts at 100 IDs, and ends 16,384 after the last that exists.

Two parts remain. A namespace that only a socket keeps alive has no path; reaching it needs `pidfd_getfd` on every socket of the host, which was not built. A restricted scan gets the same input whether or not an unreadable namespace has the address, so it could only stop all reuse. Docker's outstanding releases belong to the Docker driver.

## Tests

`TestReleasedAddressOfAStartingContainerStaysGatedAcrossARestart`, `TestScanFindsANamespaceWithoutAProcessOrAMountIfItIsExhaustive`, `TestScanProbesPeerIDsBeyondTheFirstGap`. `TestScanFindsANamespaceThatOnlyASocketKeepsAlive` is expected to fail.

## Cost

One `statx` per thread and descriptor of the host at a start, for a command, after a release through the API without a namespace, and once a minute. The log has a new optional attribute, which earlier releases ignore.
