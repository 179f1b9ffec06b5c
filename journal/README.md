# Journal

Each file records one design decision: the problem, the options with their figures, what failed, and the choice. A file describes the code of its time; [the manual](../docs/README.md) describes today's.

[`bugs/`](bugs/) has one record per bug, named by its ID: N218 is `bugs/n218-*.md`. [Known issues](../docs/known-issues.md) lists the open ones.

## Scale

- [Where the time goes](where-the-time-goes.md)
- [Refusals among 16,000 hosts](refusals-at-16000-hosts.md)
- [Where the time went at cluster version 5, and where the fleet broke](where-the-time-went.md)
- [16,000 hosts on many machines](sixteen-thousand-hosts.md)
- [Why records, joins and reboots were slow among 16,000 daemons](record-spread-at-16000-hosts.md)
- [What starves among 16,000 daemons, and what a move costs](cost-of-a-move.md)
- [A mass join among 16,000 hosts](mass-join.md)
- [A joiner serves before it has the ring](joiner-before-the-ring.md)
- [One daemon in a fleet of 16,000](large-fleet-daemon.md)
- [Rounds and exports in a site of 5,000 hosts](large-site.md)
- [Many small sites on thin links](hubs-and-spokes.md)
- [Rounds and catching up in a mass failure](mass-failure.md)
- [Why 1,800 daemons on 32 cores refuse starts](overload-at-1800.md)
- [The first grant after a pause](first-grant-after-a-pause.md)
- [The deadline of a starved host](starved-deadline.md)
- [Counting the free addresses beside a refusal](honest-refusal-checker.md)
- [An upgrade under load](upgrade-under-load.md)
- [Links and gossip under overload](overload.md)
- [Why the event loop was late](event-loop-stalls.md)
- [A daemon's fixed cost: wake-ups](wake-ups.md)
- [Many daemons on one machine](density.md)
- [Fleet figures of earlier commits](earlier-fleet-figures.md)

## The ring and its gossip

- [The ring's representation and encoding](ring.md)
- [Keeping the ring small](ring-size.md)
- [Fewer fragments in waves and in a mass failure](fewer-fragments.md)
- [Moving blocks instead of holes](size-classes.md)
- [Spreading the ring in waves](waves.md)
- [Frequent waves](frequent-waves.md)
- [Bypassing a paused parent](backup-parents.md)
- [Tree push](tree-push.md)
- [Pushing changes](gossip-push.md)
- [Causal delivery instead of ring payloads](causal-delivery.md)
- [Reconciling two rings](anti-entropy.md)
- [Pulls that fetched known records](pull-coverage.md)
- [The overlay's shape](overlay-shape.md)
- [Dials after a failure](dial-storms.md)
- [Version vectors and restored disks](restored-sequences.md)

## Moving free addresses

- [Refill, donors and wants](refill.md)
- [Matchmaking instead of hints](matchmaking.md)
- [Matchmakers instead of searches](matchmakers-know-all-space.md)
- [Refill with 5 to 13 free addresses per host](few-free-addresses.md)
- [Bursts that meet paused hosts](paused-donors.md)
- [From an order to its grant](order-to-grant.md)
- [Shares of spokes, late claims and the cost of sums](spoke-shares-and-late-claims.md)
- [A move without a dial](datagrams.md)
- [The two syncs of a promise](sync-of-a-promise.md)
- [Named pools](pools.md)
- [Changing the address plan at run time](address-plan.md)

## Membership, reclaim and recovery

- [The cost and timing of a round](rounds.md)
- [Membership without floods](unicast-rounds.md)
- [How quorum writes reach the voters](quorum-writes.md)
- [Confirming a boot: why there is no boot round](boot-round.md)
- [Confirming a boot on evidence instead of a timer](late-waves.md)
- [A proof of life outweighs a boot's timeouts](proof-of-life-at-boot.md)
- [Rounds withhold exports](withheld-exports.md)
- [New hosts without an operator](joiners.md)
- [Evidence belongs to an identity](evidence-identity.md)
- [Evidence that names a live host](mistaken-evidence.md)
- [A slow host is not a gone host](presence-checks.md)
- [Returning the space of autoscaled nodes](retirement.md)
- [Making a drain known](drained-hosts.md)
- [Closing a lost domain instead of reviving it](closure.md)
- [Committing a recovery](recovery.md)
- [Finishing a recovery while hosts come and go](recovery-under-churn.md)
- [Recovering while hosts are down](absent-hosts.md)
- [The founding token](founding-token.md)
- [Cluster version 4 as the minimum](minimum-cluster-version.md)

## Saved state and identity

- [Write-ahead log](write-ahead-log.md)
- [The tail of the commit](commit-tail.md)
- [A deadline for a sync](sync-deadline.md)
- [One location record, and one function that chooses the state](location-record.md)
- [Seeds, clones and old disks](identity.md)
- [Detecting stale state](stale-state-detection.md)
- [Change counts stay near their host](change-counts.md)

## One host

- [The local path](local-path.md)
- [One request path](request-path.md)
- [The tail at saturation, and the cost of this release's features](request-tail.md)
- [A deadline from a request's arrival](arrival-deadline.md)
- [The daemon: request path and Go runtime defaults](daemon.md)
- [The HTTP server, and CPU time per request](http-server.md)
- [Start-up of the CNI plugin](plugin-startup.md)
- [Attaching a container in one process](veth-plugin.md)
- [A host that is busy with a deploy](busy-host.md)
- [One host's figures of earlier commits](earlier-local-figures.md)
- [Port mappings in Ringlet's own table](port-mappings.md)
- [A chain and maps for each container's ports](port-chains.md)

## Releasing and reusing an address

- [One table of holds](address-holds.md)
- [Pins travel in the ring](pins.md)
- [One gate before an address is reused](release-gate.md)
- [A gate that busy containers cannot stall](namespace-index.md)
- [Releases: while the address is configured, and while the daemon is down](release-while-configured.md)
- [One queue for the kernel state of a released address](cleanup-queue.md)
- [Reconciliation with the runtime](reconciliation.md)
- [A container's address across a reboot](former-addresses.md)
- [Shared gateways](shared-gateways.md)
- [The duration of the step "lost release"](lost-release-duration.md)

## Routing and Kubernetes

- [Installing routes](routes.md)
- [Keeping routes, forwarding and masquerading in the kernel](route-reconciler.md)
- [Connecting containers across routers with VXLAN](vxlan.md)
- [Keeping connections through a switch of modes](mode-switch.md)
- [Checking that containers' packets pass](connectivity-check.md)
- [The Helm chart and its agent](kubernetes.md)
- [The source of a pod's pool](kubernetes-pool-policy.md)
- [Routing modes, BGP and network policy in the chart](chart-networking.md)
- [Addresses that follow a StatefulSet](stable-addresses.md)

## Operation

- [Describing metrics](metrics.md)
- [Address history](address-history.md)
- [What the history may conclude](history-proof.md)
- [Conflict alarms](conflict-alarms.md)
- [Disconnecting a duplicate](duplicate-disconnection.md)
- [Guards that do not take silence for consent](command-guards.md)
- [Checking a fleet that keeps changing](fleet-check.md)

## Structure of the code

- [Fewer mechanisms](fewer-mechanisms.md)
- [One set of peer primitives](peer-primitives.md)
- [Shipped lines](shipped-lines.md)

## Testing and reviews

- [An exhaustive model of the safety rules](formal-model.md)
- [The deterministic simulator](simulator.md)
- [The speed of a campaign](campaign-speed.md)
- [Scenarios as text](text-scenarios.md)
- [Planted bugs](planted-bugs.md)
- [The testbed: load generator and history checker](testbed.md)
- [Workloads for 16,000 hosts](large-fleet-presets.md)
- [The independent promise check](promise-check.md)
- [New-user trial](new-user-trial.md)
- [Review of the protocol changes since cc51cfe](protocol-review.md)
- [Review of the changed tests](review-of-changed-tests.md)
- [The release check of cluster version 5](release-check.md)

## Figures of earlier releases

- [The baseline](baseline.md)
- [What 1,800 daemons on real machines showed](fleet-runs.md)
- [Fleet figures of the second release](fleet-figures-cc51cfe.md)
- [Checking and measuring cluster version 3](fleet-figures.md)
- [What the bug fixes cost in speed](cost-of-the-fixes.md)
