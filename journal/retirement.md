# Returning the space of autoscaled nodes

A powered-off, deleted node stranded 114,689 addresses until a script reported it. After `kubectl drain`, one DaemonSet pod blocked `leave`, and the error did not name it. At 50 departures an hour, that strands about 3% of the block each hour. Two mechanisms replace the scripts. Unless a figure is given, the options were compared by reasoning, and only the chosen ones were built.

## Drain

| Option | Result |
|---|---|
| `leave` when the taint appears | Irreversible, while both autoscalers remove their taint when an eviction fails. DaemonSet pods block it. |
| Only a demand of zero | The space would wait until a peer orders it, which in a block with room is never. |
| A demand of zero, and the consent poll of `leave` for the unused addresses (chosen) | No new message, so it works in a fleet of mixed releases. |

- A drain stays inside its site. If a whole site is tainted, exports would leave it nothing for a split.
- The first version kept pinned addresses, and gave away only free ones. That left the unused addresses of a static reservation on the node, so a replica's next start would have waited for the reclaim. It now gives away all that a transfer on demand may take.
- Without the demand of zero, a drained host had ordered 128 addresses again within a second (simulated).
- A drained matchmaker at first also stopped collecting space for other sites. A random test of drains, crashes and splits found the result in its first seed: with all of one site drained, a host of another was refused with 132 addresses free. It now collects, and 300 seeds pass (simulated).
- The drain was not saved at first, because a saved one needs to record who may cancel it. It [now is](drained-hosts.md).
- `DeletionCandidateOfClusterAutoscaler` is ignored. It marks every underused node, and each start there would wait for a peer.

## What proves a termination

Read in Karpenter 1d3c50623, Cluster API 77174a8970 and its AWS provider 386a0cd9d.

| Signal | Why it is not enough |
|---|---|
| A NodeClaim's condition `InstanceTerminating` | Karpenter sets it when the provider accepts the deletion, and does not change it at the end. |
| A deleted NodeClaim | Karpenter removes its finalizer only after the provider's `Delete` returns "not found". But a removal by hand gives the same watch event, and `managedFields` records no removal. |
| A Machine's `Deleting=DeletionCompleted`, or `InfrastructureReady=Deleted` | The first guess. Both only mean that the infrastructure machine's object is absent, also after its finalizer was removed by hand. |
| A deleted infrastructure machine | `clusterctl move` deletes those of running machines. The contract skips the termination for an object without a Machine, and the AWS provider for one whose provider ID was erased. |

So the one signal is that *the controller itself* removes its finalizer, from an object that is being deleted and still has its provider ID and Machine. Only admission sees who makes a request.

| Option | Result |
|---|---|
| A webhook that records the user | It needs certificates, and whoever reaches it can forge a review. While it is down, it blocks the controller or loses the evidence. |
| A policy that forbids removal by hand, and a watch for deletions | It breaks the usual `finalizers: null`. A deletion while no reporter runs is lost, and the reporter's node is among those that go. |
| A second finalizer, and a policy that lets only the controller leave it alone (chosen) | The evidence is a state, so it waits for the reporter. `finalizers: null` still works, and gives no evidence. |

Its costs: the finalizer must be removed before the reporter is, which takes an uninstallation hook, a check in `helm upgrade` and a manual step before a rollback. A wrong ServiceAccount blocks the controller's removals. That is why the chart does not guess the name, and the feature needs one value.

The report names the machine ID that the Node had when it was first seen. A name or provider ID can be reused, and Karpenter deletes the Node before the NodeClaim. The fence hook's guards still apply. They matter here: a comment in Karpenter's AWS provider says that EC2 can report a running instance as not found. A host that still answers refutes such a report, but one that is also cut off does not.

## Measured

Kubernetes 1.34.3, with all nodes as namespaces on 2 cores. The test plays the controllers, with the requests that their source makes; neither real controller was run.

| Figure | Result |
|---|---|
| From the finalizer's removal until running nodes have adopted the whole block, 4 terminations | 2.2 to 2.6 s |
| With 16,000 Node and NodeClaim objects: binding all, with two replicas | Under 6 minutes |
| ... from the finalizer's removal to the report, 5 times | 0.25 to 0.66 s |
| ... an idle reporter | 3% of a core, 70 MB resident |
| ... peak memory of a restarted reporter, with an informer's transform and a streamed list | 429 and 494 MB. The API server could not stream, probably for its etcd 3.4.16, and the fallback transforms only the complete list. |
| ... the same, with each page of 500 summarized as it arrives | 66 and 71 MB |

## client-go

It replaced the hand-written client. The agent was already an executable of its own, and a test keeps `k8s.io` out of the others. The generated clientset would link every API group, so the agent uses the REST client with four groups.

| Executable | Size, MB | CPU time of a start, ms | Package initializers (of `k8s.io`) |
|---|---|---|---|
| `ringlet-kubernetes` at 4c224661 | 8.2 | 5.6 | 113 (0) |
| `ringlet-kubernetes` now | 23.1 | 9.1 | 181 (44) |
| `ringlet` | 19.0 | 7.6 | 149 (0) |
| `ringlet-veth` | 2.9 | 2.7 | 22 (0) |

A running agent has 23 to 25 MB resident, of which 6 to 8 MB are anonymous. An [earlier measurement](kubernetes.md) gave 14 MB. Three defaults of client-go are off, to keep the agent's behaviour: its retries after `Retry-After`, the HTTP proxy, and HTTP/2, whose shared connection outlives a request's timeout.
