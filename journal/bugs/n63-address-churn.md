# N63: address changes in a container fail the scans

A model acting as a tester found it. A nested namespace with 3,000 addresses kept changing one more. Scans failed, and static restarts were refused.

## Cause

The kernel flags a dump of several datagrams if any address changes meanwhile. Four flagged dumps failed the scan.

## Fix

The scan takes the union of the four dumps and of the namespace's local routes. The kernel resumes an IPv4 route dump by key, so it skips no route that exists throughout. For IPv6 this is no proof: an address is missed if it lies at a datagram's boundary in both orders, and a deletion hits all five dumps. If the routes are unreadable, the scan fails only for a namespace that is connected to the host. Interrupted dumps of links are completed with single requests.

Ignoring only unconnected namespaces was rejected: a load balancer with `CAP_NET_ADMIN` would then stop a restarted daemon, after the fix of N113.

## Tests

`TestScanIsCompleteWhileAContainerKeepsChangingAddresses`, `TestScanCompletesInterruptedDumpsFromTheLocalRoutes`.

## Cost

One dump of routes for such a namespace in each scan.
