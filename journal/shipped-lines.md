# Shipped lines

## Problem

Commit 4c224661 had grown from 54,000 to 72,000 shipped lines in one release. The goal was 66,000 for the same features, through five restructurings, with new features counted separately. **It was missed: the older features took about 75,200 lines after the restructurings, and [more since](#after-pools-the-history-and-the-fleets-redesign).**

```sh
git ls-files -z 'cmd/*.go' 'internal/*.go' ':!*_test.go' ':!internal/testing' | xargs -0 cat | wc -l
```

The command also counts about 500 lines of test support outside `internal/testing`. All figures below compare 4c224661 with 2c6ebefa.

## Where the lines are

| Layer | 4c224661 | 2c6ebefa | Change |
|---|---|---|---|
| `protocol` | 28,071 | 28,634 | +563 |
| `platform` | 13,013 | 15,867 | +2,854 |
| `runtime` | 11,900 | 15,788 | +3,888 |
| `core` | 9,054 | 10,132 | +1,078 |
| `daemon`, with `metrics`, `tuning` and `daemontest` | 5,525 | 2,720 | −2,805 |
| `cli`, `api`, `advice`, `cmd` | 4,771 | 5,086 | +315 |
| **Total** | **72,334** | **78,227** | **+5,893** |

The package `internal/daemon` itself went from 4,970 to 1,986 lines. The largest packages are `membership` (5,914), `overlay` (5,562) and `refill` (3,713), which were not restructured.

Of the 5,893 added lines, 3,952 are code, 795 are comments, 612 are package clauses and imports, and 534 are blank. The files went from 655 to 711, and the code lines over 120 columns from 1,703 to 1,439.

These files exist only for new features. Paths are under `internal/`.

| Feature | Paths | Lines |
|---|---|---|
| VXLAN tunnel | `platform/firewall/tunnel.go`, `platform/routetable/{encapsulation,tunnel}.go`, `runtime/routes/{members,tunnel}.go` | 1,093 |
| Connectivity check | `{api,cli,daemon,protocol/audit}/connectivity.go`, `runtime/routes/probe` | 785 |
| BGP | `platform/bird`, `runtime/companion`, `runtime/kubernetes/bgp` | 502 |
| Disconnection of duplicates | `protocol/duplicates`, `runtime/isolation`, `platform/netns/disconnect.go` | 267 |
| Former addresses | `core/allocator/former.go`, `core/container/returnkey.go`, `protocol/request/former.go` | 159 |
| Founding token | `{platform/clusterkey,protocol/bootstrap}/token.go`, `daemon/foundingtoken.go` | 143 |
| NetworkPolicy | `runtime/kubernetes/notices.go`, `api/agentnotices.go` | 69 |
| **Total** | | **3,018** |

That leaves **75,209** for the older features. The features' commits, which also changed existing files, added about 3,300; by that count the older features have 74,900.

## Why the restructurings saved nothing

| Restructuring | Estimate | Net lines of its main commits |
|---|---|---|
| [Cluster version 4 as the minimum](minimum-cluster-version.md) | −1,000 | −434 |
| [One table of holds](address-holds.md), and `runtime/scan` | −900 | +347 |
| [One decision about saved state](location-record.md) | −800 | +512 |
| `daemon` as wiring, with the [agent's state machine](kubernetes.md) and the [clean-up queue](cleanup-queue.md) | −1,300 | +783 |
| One set of peer primitives | −1,800 | Not done |
| Total | −5,800 | +1,208 |

Bug fixes and smaller changes added the remaining 1,400.

- **The estimates counted mechanisms, and took them for copies.** Thirteen ways to hold an address differed in what they permit, and tests require each difference. A table states the differences in one place, but does not remove them.
- **A move costs lines.** The last one took 749 lines out of `daemon` and added 103 to the total, with no change of behaviour: a package needs imports, comments on what it exports, and a struct for what it used to read from the daemon.
- **The old count was too low.** Rewritten code ends at column 120, where the old code had lines of up to 281 characters.
- **Three restructurings also added behaviour:** the location record and its migration, Ringlet's own port mappings, and the agent's fixes.
- **There was no dead or copied code to harvest.** `deadcode ./cmd/...` found no unreachable function. Searches for names and fields that shipped code never reads found one advice cause, one method and one field to delete. The other results serve tests, encodings or map keys. A search for runs of six equal lines in the changed shipped code found imports, declarations and one function of eight lines, `isClosed`, which has no package in common and stays twice.

## Cuts that could reach 66,000

The gap is about 9,200 lines. The first table keeps every behaviour. Its figures are estimates, and estimates of that kind have just been wrong.

| Change | Lines | Condition |
|---|---|---|
| One back-off, one stall detector, one way to ask peers, one record per host | Up to 1,800 | [Tried](peer-primitives.md): the last three saved 20. |
| Delete `changecount/fleetrelay.go` and `statedir/migrate.go`'s support for a rollback | Up to 240 | 4c224661 is neither a peer nor a rollback target. |
| `net/http` in place of fasthttp | Under 500 | About 40 µs more per request; see [the HTTP server](http-server.md). |

The second removes behaviour, so each row is a product decision. Its figures are the sizes of the files.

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

The first table and the first five cuts would reach about 70,000 at best. Only the loss of the last three, which are main features, would reach 66,000. So the next step is the firewall evaluator, which the connectivity check partly replaces.

## After pools, the history and the fleet's redesign

At b70b46d5 the command counts 90,018 lines. The files that exist only for new features have 9,439: those above, and those of pools, stable addresses, the history, retirement, key status, depots and the relay of packets. That leaves **about 80,600 for the older features, against the target of 66,000.** The count gives waves, hubs' links and every change to an existing file to the older features.

The last attempts were [the peer primitives](peer-primitives.md), which saved 20 lines, and the split of `overlay`, which added 455. A search for repeated runs of six lines found only imports, declarations and tables of the same shape in shipped code. None of the cuts above was made, because each takes something from users.
