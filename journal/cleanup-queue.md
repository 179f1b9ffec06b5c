# One queue for the kernel state of a released address

## Problem

Two kinds of kernel state can lead to the next holder of an address: port mappings, and conntrack entries. The first had two kinds of record, a retention in the allocator and three retry loops in `runtime/release`. The second lived in the daemon. Mappings were found by container ID, so each missing or outdated record was another way to miss one ([N39](bugs/n39-stale-port-mapping.md)).

## The rule

**No container gets an address while a port mapping leads to it.** `runtime/cleanup` wraps each scan of the namespaces. It lists the destinations of all mappings, lets the scan run, and removes the mappings to each quarantined address that the scan has not found. An address whose removal fails, or takes over 0.5 s, gets the hold `cleanup`. That refuses every request and transfer, and prolongs the quarantine. The address then joins the queue for its conntrack entries.

The listing comes first, because a container gets its address before its mappings. In the other order, a container that starts between the two steps would have a mapping and no interface.

| Where the rules are | Listing | Removal |
|---|---|---|
| Ringlet's table, `portmap`'s table `cni_hostport`, and its chains under iptables-nft | netlink | One netlink batch |
| Its chains under the legacy iptables | `getsockopt`, only if that table `nat` exists | The host's `iptables-legacy-restore`, and then another listing |

## Options

| Option | Result |
|---|---|
| Keep the records, and refuse local requests too | Leaves the containers without a record, and a chained `portmap` whose DEL has no effect. |
| List through `iptables-save` and `nft` | A host whose programs are missing cannot be told from one whose programs fail, which is why the daemon used to give up after 10 minutes. Reading the kernel has no such case, and takes no xtables lock. |
| Rewrite the legacy table by `setsockopt` | Would have to recompute its jumps and counters. The program is needed only for a stale rule. |
| Report a mapped address to the gate as attached (commit a849f8a5) | Safe and needs no hold, but the refusals then blame an interface. |
| A hold without the quarantine | Needs a file of its own to survive a restart. The log already saves the quarantine. |

The first scan of a daemon also covers free addresses, which earlier releases could leave with a mapping. It does so only if it can see every namespace, since a container may run without an allocation.

`model/retention` checks the rule and six of its parts. One is that a removal that is still running keeps its hold: it could otherwise delete the next holder's rule.

## Conntrack entries

They moved unchanged. They stay after the release, because `podman network reload` must keep its connections ([N206](bugs/n206-network-reload.md)), and their hold only makes [a transfer wait](bugs/n546-old-flow-follows-moved-address.md). A request that gets such an address waits for their deletion, for at most 1 s ([N236](bugs/n236-reused-address-waits-for-conntrack.md)).

An address enters the queue once its interface and its mappings are gone, so from then on Ringlet's rules translate no new flow to it, and a listing stays valid. The queue therefore [lists its flows at once](busy-host.md#conntrack-entries), and the request only deletes them.

## Cost

A scan with a quarantined address makes twelve netlink dumps, which are empty on most hosts, and one more for each container of a chained `portmap`. ADD on a nearly full host did not get slower ([port-mappings.md](port-mappings.md)). A stale rule in the legacy iptables now blocks its address for as long as the programs fail, where the daemon used to give up. If a container restarts under its ID without a DEL and gets another address, the old rule of a chained `portmap` now lasts until the next scan, about 1 s, where the ADD used to remove it.

## A disconnected duplicate

A model acting as a tester found one more way for a port to reach the wrong container. The host that disconnects a duplicate keeps its allocation, and then routes the address to its owner, so the port led to the other holder. The disconnection now removes the mappings to the address and its flows, and the repair treats a pair whose host end is down as gone, so it does not restore them.
