# N133: `block add` accepted a new ServiceCIDR

**Found.** A model acting as a tester found it. A ServiceCIDR that was created after the daemons had started could be added as a block. A pod and a Service then had one address.

**Cause.** The agent read the ranges only until its host had joined.

**Fix.** Members take turns reading them, and restart their daemon after a change. One reachable host that knows a range suffices to refuse the block.

**Test.** `TestMemberRestartsItsDaemonForANewServiceCIDR`.

**Cost.** Up to about 12 small requests a second from 1,800 nodes.

**Second fix.** A range was still unknown for its first seconds, or for a whole outage of the API server. Before `block add` and `block enable-ipv6`, the daemon that runs the command now has its agent read the ranges, through a socket in the runtime directory. Those commands fail while the API server does not answer. Allocations still do not depend on it. The test is `TestBlockAddRefusesAServiceCIDRThatNoAgentHasRead`.

**Still open.** A command on a host outside that Kubernetes cluster, or on a pod's fallback daemon, relies on the periodic reads (expected failure: `TestBlockAddWithoutAnAgentRefusesANewServiceCIDR`). A read on every surveyed host would send 1,800 requests at once. No read can find a range that is created after it.
