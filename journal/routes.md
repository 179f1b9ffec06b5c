# Installing routes

Containers could not reach other hosts until each user wrote a route synchronizer. The daemon now keeps the routes itself, with vishvananda/netlink.

## A blackhole is not always right

A blackhole for the host's own CIDRs stops loops with `ptp`, whose host routes are more specific. With a bridge it is the more specific route, and hides every container. A flag for the bridge's name would have made the default wrong, so the daemon looks for a device route that contains the CIDR, and watches for one to appear. The first version accepted only routes that the kernel adds with an address; the migration procedure adds its route by hand, so any device route on a bridge counts.

Own CIDRs also covered excluded addresses, such as the hosts' own subnet, which a blackhole or an announcement would have cut off. They are now left out.

## A CIDR of one address

The first BIRD configuration selected routes by protocol number in the main table. It passed until the test asked for a static address from the other host's space. That address is a /32, `ptp` adds a /32 with a lower metric, and BIRD learns only the best kernel route of each prefix. So the address was never announced.

| Option | Result |
|---|---|
| Announce every container's host route | Correct, but one route per container |
| Replace the plugin's route with Ringlet's | Not built: the container would depend on a route that changes when CIDRs merge |
| A copy of the own CIDRs in table 82 | Chosen for BIRD |

The FRR example takes the first option, which adds routes only with `ptp`. FRR redistributes only the selected route of a prefix, and I found no way in version 8.4 to announce another table without a VRF.

## Cost of an update

Two daemons in network namespaces, `--install-routes all`, on a loaded 32-core machine. Random static addresses fragment the ring. Each sample is the time from the reply to such a request until both kernels have reported the new route; 100 samples per cell, median / maximum in ms.

| Routes on a host | Plan and compare all routes on each change (commit ad7eb2b), one run | Only the runs that touch the change, three runs |
|---|---|---|
| 1,250 | 0.4 / 12 | 0.3 / 20, 0.4 / 7, 0.3 / 5 |
| 8,300 | 27 / 50 | 0.3 / 24, 0.3 / 3, 0.3 / 3 |
| 40,000 | 262 / 430 | 0.2 / 71, 0.2 / 4, 0.3 / 129 |

I had assumed that a complete pass was cheap enough, and paced it for changes between other hosts. It cost about 6 µs per route, and its garbage raised resident memory to 41 MB at 40,000 routes, against 30 to 32 MB now. A change can split or join CIDRs only within the runs of one owner that touch it, so an update covers just those. A complete pass remains, every 30 s (less often for a large table) and after a membership change, and a grant that arrives during one waits for it. That probably explains the maxima above 50 ms at 40,000 routes, along with a load average of 40 to 90.
