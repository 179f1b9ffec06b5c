# Fewer mechanisms

## Problem

At `cc51cfe`, several jobs had four or five implementations, 26 files compared version numbers, and the protocol spelled out commands. Cluster version 3 then added 16,000 lines in parallel changes, some of which repeated one another.

## Version checks

A check such as `Version() >= Version3` does not say which format it protects. Six features share version 3.

| Option | Result |
|---|---|
| One cluster version per feature, as Pebble has | Rejected. The number is stored and sent, and an operator raises it once per release. |
| A map from feature to version | Rejected. A missing row would read as version 0, which enables the feature everywhere. |
| A `Feature` constant whose value is its first version | Chosen. The ten constants are the table, and a feature cannot exist without a version. |

`MinPeerVersion` is the minimum. It limits a peer's daemon, not the cluster, because a fleet on `cc51cfe` may still be at version 1. What remains of the first release reads its stored data. Only the handshake, founding and `cluster-version` still compare numbers.

## Advice

`core` and `protocol` named a command in 23 messages. Refused commands already had typed causes, for which `cli` printed the next step.

| Option | Result |
|---|---|
| Add the advice in `cli` | Rejected. Docker, the kubelet, a log and a refused peer get only the message. |
| Carry a cause to each output, and add the advice there | Rejected. Explanations nest, as in "not admitted: no quorum ...; the peer refused ...". Every output would need to render them, and one that forgot would lose the next step silently. |
| A leaf package, `advice`, whose `Cause` appends its next step when the message is built | Chosen. It also holds the causes of refused commands. |

The cost is that `protocol` imports `advice`, and that a caller cannot recover such a cause from the message. `TestProtocolNamesNoCommand` keeps commands out of both layers. Messages there still name flags such as `--cidr`, since those are the parameters at fault.

## Written twice

A search for runs of six equal lines found only imports, tables and flag lists in shipped code. Reading the change found these:

| Logic | Copies | Now |
|---|---|---|
| A uniformly random delay | 4 packages | `env.DrawDelay` |
| Times before and after every real one | 2 | `env.DistantPast`, `env.DistantFuture` |
| The spread of answers to a fleet query | 2 | `protocol/query` |
| Killing a script's process group at a timeout | 2 | `platform/subprocess` |
| Whether IPv6 is enabled | 2 | `sysctl.IsIPv6Enabled` |
| The epoch of the domain that decides the plan | 2 | `Replica.FindDecidingEpoch` |
| The deadlines of a request and of a command | 2 each | `api.RequestTimeout`, `api.OperationTimeout` |

Two pieces of dead code were faults:

- The route update looked for closed domains in `Replica.Epochs`, which returns only open ones. A survivor's new endpoint waited for the next complete update.
- A summary's `VectorSum` was sent and never read. `deadcode` sees only functions; a search for fields without a reader found it.

These stay apart on purpose:

- The API server and the transport each detect a pause. One needs 1 s of resolution while requests run, and the other must cost nothing on an idle host.
- The fence hook's output is truncated at its limit, while the inventory's write fails, which ends an endless program at once.
- `ringlet-veth` encodes its own netlink messages and parses its own prefixes, to keep its [start-up](plugin-startup.md) short.

## Durations

Wrong guess: that many durations repeat one another. Many have equal values, such as the 15 s of `leaveTimeout` and `declarationTimeout`, but few have the same reason. A shared name for the others would make tuning one protocol change another, so only the pairs above were merged. Deriving all timers from two settings, as etcd's raft does, would change timings that were measured on 1,800 hosts, and was not tried. The count did not fall: it was 243 typed constants at `cc51cfe`, and is about 260 with version 3.

## Vocabulary

`rival` became `clone`, and `SetAside` became `ArchiveState`. The stored key `rival`, the directories `set-aside-...` and the messages that name them stay, since users and old data have them. "Import" means only the migration from another allocator; the models say "inbound export". No unexported function has a one-word name. Exported ones keep it where Go's convention does: getters, standard interfaces, and verbs whose object is the receiver or the package, as in `Allocator.Allocate`.
