# N171: a `peerPort` that the firewall dropped rolled out

**Found.** A model acting as a tester found it. Each new daemon dialed an old one and passed. When the last old node stopped, no daemon had a peer.

**Cause.** Nothing tested the inbound direction.

**Fix.** A host probes the endpoint of a new neighbour whose row has another one. After a change of its endpoint, the agent requires that a peer has dialed the daemon.

**Rejected.** Dialing the peers' new port before the takeover cannot tell a firewall that rejects from a port on which nothing listens yet.

**Test.** `TestUpgradeToAnotherPortPassesOnlyIfAPeerReachesIt`.

**Cost.** One handshake for each link of a host that has moved. Older daemons do not probe, so a small cluster may have to change `peerPort` in a later upgrade.
