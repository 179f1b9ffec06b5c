# The Helm chart and its agent

On six real nodes, the old DaemonSet needed fixed seed names, one copy per site, a manual `init` and a manual CNI configuration. Two daemon restarts failed 16 pod starts, and the kubelet restarted a daemon that had left. The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who calls the API server | The daemon, with client-go: memory, and allocations would share a process with it. A sidecar: it cannot restart the daemon with new settings. | A parent process, `ringlet-kubernetes`. It has 14 MB resident, measured on six nodes. |
| Seeds | A headless Service: cluster DNS needs the pod network that Ringlet has yet to provide. Listing all pods: 1,800 lists of 1,800 pods in each rollout. | The first 32 pods |
| Founding once | A post-install Job: GitOps tools run it on each sync. An ID chosen by Helm: a second founding would make two clusters with one ID. | `init` by one agent, then compare-and-swap on a ConfigMap, and no CNI configuration before that |
| Upgrade | Delete, then create: the pod's start alone can exceed the 2 s for which ADD retries. | Surge, and a file lock that the new agent requests when it is ready to start |
| Staying left | Exit status 0: a stop by signal has it too, and the kubelet restarts either way. | A marker that the daemon writes |
| The list of terminated machines | Lines in one value: concurrent reporters overwrite each other. | One ConfigMap key per machine |

The ConfigMaps are rendered without data, so Helm's merge never touches what agents write, and agents need no permission to create one. A deleted ConfigMap therefore stops founding instead of permitting it.

## Costs of the surge

A node holds two pods' requests during an upgrade. One CPU would be the better scheduling weight, but two such pods do not fit on a 2-core node, and its upgrade would never finish. The default is 500m, which was not measured. The pod also cannot declare a port, since the scheduler would see a conflict, so the PodMonitor sets the address by relabeling.

## The allocation log

The daemon's log writer drops the oldest of 1,024 lines, so a burst of allocations would have displaced errors. Logging in the request path would also have missed allocations that the scan or a rollback makes. The allocator instead appends a pointer to a bounded queue under the mutex that it already holds, and a goroutine writes the lines 100 ms later, with blocking writes. With 64 clients, `benchmark-local` measured 114, 110 and 96 µs of CPU per request with the log, and 107, 102 and 100 µs without, alternately, on an overloaded machine. Its latencies were too noisy to compare.

## A false duplicate

One run of the test reported an address twice while all pods were being deleted. Only one allocation of it was released, and `ip -all netns exec` repeats namespaces while their directory changes, also without Ringlet. The test now lists each name once.

## Upgrades that fail

One bad value stopped every daemon within 90 s. The new agent took the lock before it knew that its daemon could start, and the old pod turned unready. The DaemonSet controller deletes an unready old pod and does not count it against `maxSurge`, so the rollout went on. The options were compared by reasoning.

| Option | Finds | Misses |
|---|---|---|
| Only keep the old pod ready | Nothing, but the rollout halts | 5% of the nodes have no daemon. |
| A flag that validates the settings | Invalid values | Hangs, broken plugins, the network configuration |
| Start the new daemon on a copy of the state | Also a wrong `cidr` | It makes a clone of a live identity on purpose. |
| **A dry run in empty namespaces** | Invalid values, crashes, hangs, the plugin and its configuration, with no interruption | All that depends on the state. It adds about 6 s to each node's upgrade. |
| **Return the lock after a failure** | A wrong `cidr`, site, cluster or key; unreadable state | Each attempt costs two restarts, and a hang costs 6 s. |

We built the last two. Saving `kubernetes.json` before the start had to go too: a wrong `site` would have outlived its rollback. A trial by another model then rolled back to cc51cfe after the cluster version had risen. That agent never returns the lock, so the predecessor now also takes it back.

## Founding, the key and static addresses

| Question | Rejected | Chosen |
|---|---|---|
| Seeds, after a list of 32 pods proved to read 3,601 from an older etcd | A list from the watch cache: it ignores the limit. Seeds in the ConfigMap: agents would have to maintain them forever. | The first EndpointSlice of a headless Service. With a fixed number of slices, all could be of the other address family, so the agent pages. |
| A dead node among the first | The Node's condition: it lags by most of a minute, and misses a firewall. | Candidates dial each other. Slices omit pending pods, so the majority comes from the DaemonSet's status. |
| A key that Helm never sees | A Job: `helm install` would wait for a node. Agents that create the Secret: that permission cannot be limited to one name. | An empty Secret and a compare-and-swap |
| One namespace takes another's address | Remembering the first namespace that used it: a change of the protocol, and the first may be the wrong one. | A list per namespace in the network configuration. The cost is an upgrade step. |

## The state machine

A design review found that a newcomer could not change the agent safely. Its struct had 38 fields, and its control flow was six loops that called each other: `handleDaemonFailure` called `retryUpgrade`, which called `acquireLock`, which called `replaceDaemon`, which called `serveFallback`. Each had to return "once this pod has the lock, or the node is outdated", and two sticky flags carried the second case back to the top.

| Option | Result |
|---|---|
| A pure reducer from events to commands | Not built. Nearly every step is a blocking call with its own timeout, so each would have become a command and a reply event. |
| **One function per state, and a table of transitions** | Chosen. The 13 states replace the mutual calls, both sticky flags, `needsReset`, and the fields that said whether the own daemon or the fallback runs. The loop asserts the table, and that a state which needs the lock has it. |

The agent now has 13 fields. The record, the label, the keys and the pod's part in a rollout are types of their own. The own daemon and the fallback start and stop through one function. The existing tests passed on the first run, with only their accessors changed.

We expected fewer lines, and were wrong. Deleting the code for older charts removed about 170, but five packages need their imports and exported comments, and the old code had many lines over 120 columns. The agent went from 3,450 to about 3,800 lines, of which about 150 are the fixes of N226, N428 and N430. A real reduction means dropping behaviour, such as the fallback.
