# N547: a host with two uplinks dropped every tunnel packet

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** Gossip worked, but no packet reached the containers of a host whose route back used another interface.

**Cause.** The guard against a container with a member's address is a strict reverse path test. It exempted only the interfaces on which packets leave for members.

**Fix.** The interface that has the advertised address counts as an uplink too, unless it is a bridge, on which containers can send.

**Test.** `TestTunnelAcceptsMembersOnTheInterfaceOfTheAdvertisedAddress`.

**Rejected.** Dropping by the names of containers' interfaces admits each runtime that uses another name.

**Cost.** Two netlink queries for each reload.

**Remainder.** If the advertised address is on a bridge, the loopback interface or a NAT gateway, packets must still arrive on an interface that leads to a member.

**Expected failure.** `TestTunnelAcceptsMembersOnABridgeWithTheAdvertisedAddress` shows what remains.
