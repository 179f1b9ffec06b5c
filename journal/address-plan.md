# Changing the address plan at run time

`init` fixed the block for life. The plan is now a replicated value with an append-only table of blocks, an IPv6 prefix and reservations.

## Where the plan lives

| Option | Outcome |
|---|---|
| A field that every epoch of the deciding domain inherits | Rejected on paper. After a recovery with an absent host, that host may hold a newer plan in an epoch with a lower number. It would store the recovered epoch, keep records beyond everyone's ring, and have its pushes refused forever. |
| A separate part of the replica, decided in one epoch as records are | Chosen. Its revision is the deciding epoch's number, so the recovery gap orders it too. |

The plan precedes every frame on every link, in the same preamble as the cluster version. The first idea was to send it only with pushes and answers. But a grant travels in a message that is not causal, and the model gives a counterexample for each use of that gap (`plan_precedes_frames`): a reserved address is allocated by its next owner, and two domains select themselves.

## Which domain decides

A new cluster names its largest site in the genesis. A cluster of commit 4aa8a3e has no such field, and nothing tells a founding domain from a later one once its founders have left.

| Option | Why not |
|---|---|
| The lowest domain ID | A site can be founded on one side of a split, so two sides can know different minima. |
| The command that raises the version names it | The command can run on both sides. |
| Every known domain votes once | Needs a quorum in every site, and split votes never resolve. |
| The host that owns the network address decides alone | Its decision can reach one cut-off host and die with it. |

What is exclusive already is ownership. So the owner of the first block's network address writes it over to its pool, and the round that takes it over names its own domain. That needs one host and one quorum, and no new message. The price: growth waits while that one host is down and not reclaimed.

## Offsets stay dense

Aligning each block's first offset to its size would keep offset alignment equal to address alignment, but needs padding that has an owner and no address. Blocks take consecutive offsets instead, and CIDRs are computed from addresses. A block that is larger than the alignment of the offsets before it gets cuts that are aligned less well, which costs routes and nothing else.

## When `reserve` may succeed

The first rule was "every owner of the CIDR has answered". Adding takeovers to the model broke it: an owner confirms while cut off from its own site, is destroyed, and its site gives the address to a host that has not heard of the reservation. A majority of each owner's voters must now answer too (`confirm_with_voters`).

The model also gave two counterexamples that were its own errors: it let a domain's voters know a plan that no host knew, and let a domain take over an address without having seen the export.

## A block without owners

The plan is logged before the epoch that holds the new block's takeovers, and travels faster. If that epoch is lost with its voters, the block would have no owner. So the rule is not "the deciding epoch divides the new block" but "every round of the deciding domain divides each block that no record covers".

## What a review found

- A repeated `reserve` on a cut-off host succeeded although another host had ended the reservation, because the stale local plan already had it. The confirmation now includes the deciding domain's voters.
- The check that a block contains no host's address covered only `block add`, and the checks of a joiner and of a foreign cluster only the first block.
- Docker's driver would have returned an address of the second block with the first one's prefix length.

## IPv6 routes between hosts with IPv4 endpoints

The kernel accepts an IPv6 gateway for an IPv4 route, but not the reverse. These options were compared on paper:

| Option | Outcome |
|---|---|
| Derive the peer's link-local address from its MAC address | Wrong under stable privacy addresses, and needs an ARP entry first |
| Replicate each host's link-local address | A new member field and an epoch for each change |
| A 6in4 tunnel | An overlay, with a smaller MTU |
| Each host adds a link-local address that derives from its endpoint | Chosen: no message and no state |

A container on a bridge takes its whole prefix to be on its link. IPv4 solves that with proxy ARP, but proxy NDP works per address. So the plugin adds a /97 route through the gateway. The first version gave that route no explicit gateway, and the bridge plugin's CHECK then failed.

## Two blocks under the standard plugins

`ptp` puts the gateway on each veth, so any number works. `bridge` refuses a second IPv4 address on its bridge, and nothing in an IPAM result avoids that, so the operator must configure such a bridge. `ipMasq` exempts only the container's own block. Reporting a prefix that covers all blocks would also exempt what lies between them, and would not reach running pods. The chart's agent instead installs a source translation to the same address, ahead of the plugins' rules. The daemon does not, because that would turn on connection tracking on hosts that have none.

## Docker's auxiliary addresses

Docker's requests for `--aux-address` and `--ip` are equal. `RequiresMACAddress` would mark the latter, but breaks `ipvlan`. A time limit after the pool request would take a Compose file's first `--ip` for auxiliary, and give a container a router's address. Docker lists a network only after its auxiliary requests, so the driver asks the engine.

## Pins

Pinned addresses count as free, so a full block stays usable from any host, but not as spare. The first test of defragmentation passed without the rule, as its mutation showed: the peer had given the surrounding space to the claimant. The tests and presets that fragment a ring in order to watch it shrink now claim as imports, which do not pin.

## How fast a new block spreads

`ringlet-testbed bench growth --hosts 200`, on one shared 32-core machine with a load average of 60 to 120. From the start of `block add`, the last refusal in any site was answered after 0.58, 1.03 and 0.58 s. The command took 0.15, 0.34 and 0.18 s. No start that began after it was refused.

## A Docker network on one of several blocks

Refill brings addresses of any block. The first version refused a start once the host owned no free address of the network's subnet. That looked like a limit of full blocks, until the test failed in some runs, on a host that owned nothing of an empty, added block. The second version (commit c2f32f1) claimed random addresses of the subnet, one at a time, for 400 ms. It still refused needlessly: in a nearly full subnet every guess is held, and one guess at an unreachable owner used up the deadline.

Now a request names the subnet, and the owner chooses the address (`claims/subnet.go`). The requester asks the owners of four random addresses in turn. When they have none, or one does not answer in 200 ms, it floods the subnet, and hosts that have an address in it offer. A grant has up to 16 addresses, so most starts are local. In the simulator this finds the only free address of 512 among 70 hosts. Matchmaker inventories per block would need no flood, but would multiply every report for a rare configuration; they were not built.

## Cost on the local path

Median latency at bc9a432 and at 6460534, run alternately on an idle 32-core machine, without an IPv6 prefix. One caller on the socket: 319, 315, 366 µs against 315, 361, 336 µs. A plugin ADD: 4.20, 4.13, 4.39 ms against 4.05, 4.29, 4.51 ms.

## A grant outlived its block's epoch

One schedule in five million (seed 100276951) lost the epoch that added a block, with its voters, while a grant from that block survived. The round after `recover` saw the block's first address uncovered and divided the whole block, which gave the granted address a second owner. The division now omits every address that a record covers.
