# Committing a recovery

Commit `a2e4a45` replaced this protocol with [closure](closure.md).

## Problem

The model that fixed the rules of `recover` treated its commit as one atomic step. A real commit can be concurrent with another, lose its coordinator, or race with frames that dead hosts left in flight. docs/internals/membership.md has the resulting protocol.

## Options for the commit

**Paxos with every host as an acceptor** needs a second fleet-wide phase with an fsync on each host. It was not built, because it adds nothing. Each coordinator is itself a host whose promise the other needs, so "commit locally if my own promise is unchanged" already orders two runs. If the coordinator is destroyed, the next run's promise makes its epoch either reported or unreachable. The only second phase goes to the new voters, which must store the merged ring.

## What the promise has to cover

- **Gossip, not only messages.** A dead host's last frames may wait in the socket of a paused host. The promise closes links.
- **Processes, not hosts.** A live host can pass on a dead host's record, lose power before its fsync, and then report a ring without it. So the census records a random incarnation per process, links to all other incarnations are closed, and a restart restarts the attempt. Closing every link would also do, but would make the whole fleet reconnect at once.
- **Not later links.** A new link proves that the evidence was false. Refusing it for good would leave that host allocating without ever learning that it is fenced.

## Skipping epoch numbers

The first version numbered the recovered epoch e+1. In 8,000 random schedules the simulator then reported 9 cases of two values for one epoch and 1 of two owners for one version. In the three traces that were read, hosts had decided e+1 and were destroyed, or lost it in a power cut, before the recovery. No container had a duplicate, so relaxing the checker looked reasonable. But the checker had found a real hazard: if one of those disks comes back, its epoch e+5 replaces the recovered e+2 on every host, and its takeovers outrank the recovered ones.

Commit `e725800` skips 65,536 numbers and generations for each ballot, which is 27 days of rounds, and removed all 10 reports without a change to the checker. It also made every recovered host declare itself stale, because the derived `last_answered` was now an epoch that no host had logged; the next commit exempts it. The cost is a limit of about 65,000 recovery attempts in the life of a cluster.

## A silent voter

One of 20,000 schedules never recovered. A coordinator had committed two domains and was destroyed when only one epoch had spread. That epoch listed it as a borrowed voter, while its own row was in the lost epoch, so the operator could not name it. Later runs kept it as a silent third voter and waited for it to store the ring. A recovered epoch now lists only responders.

## Stored exports

The original rule drops a frozen domain's quorum writes. The formal model showed a duplicate: a domain that has lost only its previous voters still completes writes, so a host that joined after the census can complete an export that no report includes. A promise now keeps and reports the stored writes, and the recovered epoch records them as a round does.

## A stopped host without a row

Reading the code revealed a duplicate that the operator's confirmation did not exclude. The voters admit a host and are destroyed before a round records it. It still receives space and allocates. If its daemon is stopped during the recovery, "no unknown daemon is running" is true, yet the skipped epoch numbers made its identity look retired, and the next round took over the addresses of its containers. `TestRecoveryKeepsTheSpaceOfAnUnrecordedHost` reproduced it.

A recovered epoch now has a suspended row for every owner in the merged ring that is neither listed nor retired. Refusing the recovery until that host answers was not built, because the operator cannot name a host that has no row. The cost is one more `reclaim` if the host was destroyed with its site. A host whose ranges no running host has seen remains undetectable, so the confirmation now covers containers too.
