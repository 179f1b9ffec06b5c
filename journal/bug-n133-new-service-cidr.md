# N133: `block add` accepted a new ServiceCIDR

**Found.** A model acting as a tester found it. A ServiceCIDR that was created after the daemons had started could be added as a block. A pod and a Service then had one address.

**Cause.** The agent read the ranges only until its host had joined.

**Fix.** Members take turns reading them, and restart their daemon after a change. One reachable host that knows a range suffices to refuse the block.

**Test.** `TestMemberRestartsItsDaemonForANewServiceCIDR`.

**Cost.** Up to about 12 small requests a second from 1,800 nodes. A range is unknown for its first few seconds, because the daemon must not depend on the API server.
