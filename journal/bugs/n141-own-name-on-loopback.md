# N141: a host whose name resolves to 127.0.1.1 gets no IPv6 traffic

A model acting as a tester found it. Peers routed IPv6 to a next hop that the host had never added.

## Cause

The host derived it from its own resolution of its name.

## Fix

If the advertised name resolves to a loopback or foreign address, the host adds a next hop beside each IPv4 address of its links.

## Tests

`TestHostWhoseNameIsALoopbackAddressHasANextHop`.

## Cost

A few more link-local addresses on such a host.
