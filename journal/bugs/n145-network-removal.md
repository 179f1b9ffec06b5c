# N145: `docker network rm` released a running container's allocation

A model acting as a tester found it. The address had been an `--aux-address` of that network, and was unreserved since.

**Cause.** Docker releases a network's auxiliary addresses at its removal, and the driver ignored which network asked.

**Fix.** It ignores a release from another pool than the holder's. After a restart it does not know that pool, and the scan of [N65](n65-stop-ignored.md) protects the holder.

**Test.** `TestReleaseOfAnotherNetworkIsIgnored`.

**Cost.** None.
