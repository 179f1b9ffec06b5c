# N89: a host with a hung disk took its peers' space

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** 200 starts on a host whose fsyncs hung drew nearly all free addresses to it. It could neither use nor return them, and its peers refused every start.

**Cause.** An order promises nothing, so it left the host without a sync. The stall is detected only after 1.5 s.

**Fix.** Once a host has ordered an eighth of its site's free space, or 32 addresses, it appends an entry and raises the barrier, so that order leaves only after a write has completed. That bounds what a disk that has already hung can take.

**Alternatives.** A sync before every order would lengthen each refill on a slow disk by half. Waiting only for the entries that are already in the log misses a host that had no free address, and so has written nothing.

**What remains.** A disk can hang after any check of it, and a donor cannot take back a grant that its recipient may be using. Smaller orders with a sync before each would strand less, but [N178](n178-forced-sync.md) shows that they refuse starts on slow disks.

**Test.** `TestHostWithAHungDiskLeavesItsPeersTheirSpace`. `TestDiskThatHangsJustAfterAnOrderLeavesThePeersTheirSpace` is the expected failure.

**Cost.** One more fsync before such an order. In a large site with free space that is rare. A disk that hangs just after the sync still strands that one order.
