# K22: Docker leaked an address after a refused IPv6 request

It was a known limit, recorded in the documents by the models that wrote the code. Docker 20.10 does not release the IPv4 address of that start.

**Cause.** Collection waited an hour for an allocation that Docker had never listed.

**Fix.** After a refused IPv6 request, the driver checks the latest IPv4 allocations as in [N65](bug-n65-stop-ignored.md).

**Test.** `TestRefusedIPv6RequestReleasesItsIPv4Address`.

**Cost.** None.
