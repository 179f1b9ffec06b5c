# N133: `block add` accepted a new ServiceCIDR

**Found.** A model acting as a tester found it. A ServiceCIDR that was created after the daemons had started could be added as a block. A pod and a Service then had one address.

**Cause.** The agent read the ranges only until its host had joined.

**Fix.** Members take turns reading them, and restart their daemon after a change. One reachable host that knows a range suffices to refuse the block.

**Test.** `TestMemberRestartsItsDaemonForANewServiceCIDR`.

**Cost.** Up to about 12 small requests a second from 1,800 nodes.

**Second fix.** A range was still unknown for its first seconds, or for a whole outage of the API server. Before `block add` and `block enable-ipv6`, the daemon that runs the command now has its agent read the ranges, through a socket in the runtime directory. Those commands fail while the API server does not answer. Allocations still do not depend on it. The test is `TestBlockAddRefusesAServiceCIDRThatNoAgentHasRead`.

**Third fix.** Only the host that ran the command asked its agent, and a model that read the code found that `unreserve` did not ask at all. A fallback daemon and a host outside Kubernetes had no agent to ask. The read is now part of the survey that precedes every change that makes addresses usable, so each node reads for itself, also beside a fallback daemon. The tests are in `servicecidrs_test.go`.

**Cost of the third fix.** One small request from every node per command. An agent retries for 10 s, since the API server may throttle such a burst, which was not measured at scale. The command fails while any reachable node gets no answer. Ringlet cannot stop Kubernetes from creating a range inside a block later.
