# N120: sites stopped gossiping if only their gateways were cut off

**Found.** A model acting as a tester found it. With only the four dialing gateways cut off from the other site, the rings stayed different and `check` suggested `recover`.

**Cause.** A gateway is replaced only when its own site cannot reach it. No other host knew of its failure.

**Fix.** Such a gateway asks a random member of its site every 2 s to dial the other site once. It renews the request to the first that succeeds, which keeps the link while requests arrive.

**Rejected.** Letting every host probe the other sites would end the rule that an idle fleet runs no timer. A flood from the gateway would make 600 hosts dial throughout each real split.

**Test.** `TestOtherHostsLinkTheSitesIfOnlyTheGatewaysCannot`.

**Cost.** Two message kinds. They need no cluster version, because an older daemon ignores them and the gateway then asks another. The dials come out of the gateway's scan rate. A substitute whose dial is in progress at a heal makes one more pull across the sites.
