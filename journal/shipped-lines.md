# Shipped lines

## Problem

Commit 4c224661 had grown from 54,000 to 72,000 shipped lines in one release. The goal was 66,000 for the same features, through five restructurings, with new features counted separately. **It was missed by 15,300 lines: at 40fa8bac the older features take 81,314, and the new ones 9,203.**

```sh
git ls-files -z 'cmd/*.go' 'internal/*.go' ':!*_test.go' ':!internal/testing' | xargs -0 cat | wc -l
```

The command also counts about 500 lines of test support outside `internal/testing`. Of the 90,517 lines at 40fa8bac, 70,763 are code, 10,934 are comments and 8,820 are blank.

## Where the lines are

| Layer | 4c224661 | 2c6ebefa, after the first four restructurings | 40fa8bac |
|---|---|---|---|
| `protocol` | 28,071 | 28,634 | 34,207 |
| `platform` | 13,013 | 15,867 | 16,967 |
| `runtime` | 11,900 | 15,788 | 18,212 |
| `core` | 9,054 | 10,132 | 12,354 |
| `daemon`, with `metrics`, `tuning` and `daemontest` | 5,525 | 2,720 | 2,891 |
| `cli`, `api`, `advice`, `cmd` | 4,771 | 5,086 | 5,886 |
| **Total** | **72,334** | **78,227** | **90,517** |
| Files of new features | | 3,018 | 9,203 |
| **Older features** | **72,334** | **75,209** | **81,314** |

The package `internal/daemon` itself went from 4,970 to 2,121 lines.

These files exist only for new features. Paths are under `internal/`, and the lines are those at 40fa8bac.

| Feature | Paths | Lines |
|---|---|---|
| Named pools | `{api,cli,daemon,daemon/metrics,runtime/kubernetes}/pools.go`, `protocol/{audit,refill,view}/pools.go`, `{core/allocator,core/block,protocol/command,runtime/cni/plugin}/pool.go`, `core/block/poolchange.go`, `core/hold/index.go`, `protocol/refill/pool{links,outbox,shares,stock}.go`, `runtime/kubernetes/pools` | 2,666 |
| History | `{api,cli}/history.go`, `api/poduid`, `protocol/timeline`, `runtime/history/{diagnosis,recorder,service,store}.go` | 2,110 |
| VXLAN tunnel and relays | `platform/firewall/{tunnel,relays}.go`, `platform/routetable/{encapsulation,tunnel}.go`, `runtime/routes/{members,tunnel}.go` | 1,220 |
| Connectivity check | `{api,cli,daemon,protocol/audit}/connectivity.go`, `runtime/routes/probe` | 785 |
| Retirement of machines | `{api,cli,protocol/command,runtime/kubernetes}/drain.go`, `protocol/refill/handover/retire.go`, `runtime/kubernetes/termination` | 704 |
| BGP | `platform/bird`, `runtime/companion`, `runtime/kubernetes/bgp` | 594 |
| Depots | `core/hubs`, `protocol/overlay/topology/spokeseeds.go`, `protocol/membership/borrowing.go` | 313 |
| Disconnection of duplicates | `protocol/duplicates`, `runtime/isolation`, `platform/netns/disconnect.go` | 267 |
| Founding token and key status | `{platform/clusterkey,protocol/bootstrap}/token.go`, `daemon/foundingtoken.go`, `{api,protocol/audit}/keys.go`, `cli/keystatus.go` | 245 |
| Former and stable addresses | `core/allocator/former.go`, `core/container/returnkey.go`, `protocol/request/former.go`, `runtime/cni/plugin/ordinal.go` | 225 |
| NetworkPolicy | `runtime/kubernetes/notices.go`, `api/agentnotices.go` | 74 |
| **Total** | | **9,203** |

The count gives the redesign for large fleets, such as waves and the hierarchy of matchmakers, to the older features. It does the same with every change that a new feature made to an existing file. An earlier count of 80,600 at b70b46d5 did not record its files; this list gives 80,866 there.

## Why the restructurings saved nothing

| Restructuring | Estimate | Net lines of its main commits |
|---|---|---|
| [Cluster version 4 as the minimum](minimum-cluster-version.md) | −1,000 | −434 |
| [One table of holds](address-holds.md), and `runtime/scan` | −900 | +347 |
| [One decision about saved state](location-record.md) | −800 | +512 |
| `daemon` as wiring, with the [agent's state machine](kubernetes.md) and the [clean-up queue](cleanup-queue.md) | −1,300 | +783 |
| [One set of peer primitives](peer-primitives.md): +120, and +455 for the split of `overlay` | −1,800 | +575 |
| Total | −5,800 | +1,783 |

The redesign for large fleets, bug fixes and smaller changes added the remaining 7,200.

- **The estimates counted mechanisms, and took them for copies.** Thirteen ways to hold an address differed in what they permit, and tests require each difference. A table states the differences in one place, but does not remove them.
- **A move costs lines.** One took 749 lines out of `daemon` and added 103 to the total, with no change of behaviour: a package needs imports, comments on what it exports, and a struct for what it used to read from the daemon.
- **The old count was too low.** Rewritten code ends at column 120, where the old code had lines of up to 281 characters.
- **Three restructurings also added behaviour:** the location record and its migration, Ringlet's own port mappings, and the agent's fixes.
- **There was almost no dead or copied code.** `deadcode` finds no unreachable function at 40fa8bac. A search with `go/types` for names and fields that shipped code never reads found one field, one method and one alias to delete. Its other results serve interfaces, encodings or map keys, or are about twenty short accessors and fields for tests. Searches for runs of equal lines, and for functions that differ only in their names, found ten copies of a non-blocking send and two of `isClosed`. Commit 31aa4258 removed all that, and saved 47 lines. The remaining mentions of cluster versions under 4 concern stored data, which must still open.

## Cuts that could reach 66,000

The first table keeps every behaviour. Its figures are estimates, and estimates of that kind have just been wrong.

| Change | Lines | Condition |
|---|---|---|
| Delete `changecount/fleetrelay.go`, `refill/legacy.go` and `statedir/migrate.go`'s support for a rollback | Up to 390 | 4c224661 is neither a peer nor a rollback target. |
| `net/http` in place of fasthttp | Under 500 | About 40 µs more per request; see [the HTTP server](http-server.md). |

The second removes behaviour, so each row is a product decision. Its figures are the sizes of the files at 2c6ebefa.

| Cut | Lines | What users lose |
|---|---|---|
| The evaluator of other programs' firewall rules: `firewall/{policy,ruleset,samples,transport,verdict,iptables}.go` | 670 | A warning that names the dropping chain. The connectivity check still shows the loss. |
| The agent's rollout and fallback: `kubernetes/rollout`, `kubernetes/upgrade.go` | 730 | A bad upgrade stops a node's allocations until it is rolled back. |
| The removal of `portmap`'s and `ptp`'s rules: `hostport/{legacy,removal}.go`, `cni/ipmasq` | 430 | Containers must restart at the upgrade, and nobody may chain `portmap`. |
| ARP probing of virtual machines: `scan/guests.go`, `netns/{guests,probesocket}.go` | 380 | The gate no longer sees a guest's address. |
| The return of a moved state from its archive | 250 | A clone needs an operator. |
| `ringlet import` | 1,270 | Migration without restarting containers |
| The Docker driver | 1,350 | Docker |
| `ringlet recover` and closures | 1,640 | The space of a site that has lost its quorum |

The first table and the first five cuts would reach about 78,000. All cuts together would reach about 73,700, so 66,000 is out of reach with today's features and fleet sizes. None was made, because each takes something from users or from an upgrade.
