# K22: Docker leaked an address after a refused IPv6 request

It was a known limit, recorded in the documents by the models that wrote the code. Docker 20.10 does not release the IPv4 address of that start.

**Cause.** Collection waited an hour for an allocation that Docker had never listed.

**Fix.** After a refused IPv6 request, the driver checks the latest IPv4 allocations as in [N65](bug-n65-stop-ignored.md).

**Test.** `TestRefusedIPv6RequestReleasesItsIPv4Address`.

**Cost.** None.

## The other parts

At cluster version 1, a second restart within an hour of a reboot still keeps that boot's leaks until the next reboot. That log cannot record a boot, because the first release must open it. No fix was tried: a list beside the log would need a durable update on every repeated request, or it would free a container that has returned, and raising the version ends the problem. `TestVersion1RestartRemembersTheBootOfAnAllocation` is the expected failure.

The row that a leaving joiner stranded had been fixed in commit 6d303ef, after the note that listed it.
