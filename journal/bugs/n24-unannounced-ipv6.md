# N24: an IPv6 address passes before the kernel has announced it

A model acting as a tester found it. An address under optimistic duplicate address detection was released, and given to a second ID.

## Cause

The index read a namespace again only after an announcement, which for such an address follows the detection.

## Fix

A scan that includes IPv6 reads every namespace. The subscription to IPv6 announcements is gone.

## Tests

`TestScanFindsAnIPv6AddressThatTheKernelHasNotAnnounced`.

## Cost

One dump of addresses per namespace in each scan of a cluster with IPv6.
