# N173: a Docker network never used its second subnet

A model acting as a tester found it. A temporary network with only the first subnet had existed at its first start.

**Cause.** The driver kept the subnets that both had in common.

**Fix.** The release of any pool discards all such results.

**Test.** `TestRemovedNetworkRestrictsNoOtherNetwork`.

**Cost.** None.
