# Checking that containers' packets pass

## Problem

`check` passed on a fleet whose racks could not reach each other. A host's notices cover only what its own kernel shows, not a firewall between racks, a missing BGP route or a small MTU.

## Options

| Probe | Result |
|---|---|
| Ping a running container from a host | Rejected: a network policy may drop it, a host may have no container, and the reply does not depend on the route to the sender's CIDRs. |
| Send crafted packets, and capture them on the receiver | Rejected: they would pass neither forward chain nor the reverse path filter. Borrowing a free address for them could disturb a container that gets it meanwhile. |
| A temporary container with an ordinary allocation | Chosen. It uses the code of `ringlet-veth`, and cannot duplicate an address. |

The container is a parked thread of the daemon, so it ends with a crash. Its allocation has a fixed ID, which the next start releases.

## The sample

Up to four reachable hosts of each site, and at least one: 32 for 8 zones, and 303 for 303 sites. All pairs of 303 would be 91,506 exchanges over thin links, so each host probes at most 16: its next three, which tend to share its site, and 13 that are spread evenly. A fault of one site then shows in at least 16 pairs. A fault between two particular sites, or of one rack, can be missed, so each run draws anew.

Each address gets a small packet and one of the full MTU, which may not be fragmented. That tells a closed path from a narrow one. A packet counts as lost after 15 attempts in 3 s.

The host sends a small packet to the same addresses, because its traffic has another source and return path ([N552](bugs/n552-check-omits-host-traffic.md)).

The three steps are fields of the existing audit poll. An older daemon answers without them, and is listed as too old.

## Cost

A sampled host uses one address for a few seconds, and refuses `leave` meanwhile. A host runs one such check at a time. The probe has a veth interface, so a firewall that accepts only a bridge's traffic fails it.
