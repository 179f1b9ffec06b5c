# Planted bugs

## Problem

An earlier trial caught 23 of 34 planted bugs. `make mutations` shows only that the tests detect the bugs that their authors thought of. The target was that the tests catch 18 of 20 bugs chosen by a model reviewer that wrote none of the code.

**The tests caught 12, 11 and then 18 bugs in three sets of 20, so only the third set meets the target.** Tests were added after each set. Each of the 19 survivors now has a test that fails with it.

## Method

The first set was written down from the product code, before the reviewer read any test or mutation. The second avoids the lines that the new tests target; by then the reviewer had read some tests of the same packages.

Each bug ran alone against its own package, and most survivors then against the packages that were most likely to notice. The remaining bugs of a set ran together against `go test ./...`, and each new failure was reproduced with a single bug. The second set's run omitted `test/kubernetes`. Build errors, a test that failed without any bug, and the check that mutations still match the source text did not count.

## First set, on e607eaf

| Area | Bug | Consequence | Caught by |
|---|---|---|---|
| Closure | `FindConfirmedMember` accepts an answer in the identity's own epoch. | A survivor's addresses can be reissued. | `epoch` |
| Closure | Two hosts of one name share an inventory line. | An incomplete inventory is accepted. | **Survived** |
| Closure | The inventory command runs without `pipefail`. | A partial inventory is trusted. | **Survived** |
| Evidence | A hook status outlasts its machine ID. | An old report can fence a live host. | `membership` |
| Evidence | A hook report counts although the host announces a failed disk. | A live host is fenced. | **Survived** |
| Guards | `reclaim` compares identities case-sensitively. | Upper case skips the interface guard. | **Survived** |
| Guards | Half of a site suffices to raise the version. | Older daemons are locked out. | `command` |
| Guards | Making a reservation static skips the guard. | A configured address can be claimed. | `test/containers` |
| Vectors | Numbering ignores the published sequence. | Peers never pull a record. | `replica` |
| Vectors | A page ends one record late. | A pull skips a record. | `ring` |
| Size classes | A CIDR is not counted in its own class. | No /26 is offered. | `refill` |
| Gate | A check ignores other namespaces. | A moved address is reused. | `test/containers` |
| Gate | A namespace of an earlier boot counts. | The wrong namespace decides. | `allocator` |
| `ringlet-veth` | The host route is not replaced. | ADD fails after a recent holder. | **Survived** |
| `ringlet-veth` | A failed `portmap` is not undone. | Port mappings leak. | **Survived** |
| Reconciler | Resolved names never expire. | Routes keep a peer's old address. | **Survived** |
| Agent | It resets a daemon that has allocations. | Allocations are lost. | `runtime/kubernetes` |
| Agent | A changed label overrides the saved site. | The node's site changes. | `runtime/kubernetes` |
| Deadlines | A queued request has no minimum time for its sync. | It fails on a healthy disk. | **Survived** |
| Storage | `adopt-state` records no disk serial. | The state is set aside again. | `storage` |

The gate and the route installer had no unit tests, so they got suites of their own. Hook statuses, hook reports, inventory lines, guards and sync deadlines got tables of cases.

## Second set, on 8a4ccb5

| Area | Bug | Consequence | Caught by |
|---|---|---|---|
| Closure | Storing a closure raises no barrier. | A crash loses an acknowledged closure. | **Survived** |
| Closure | The release does not wait for failed scans. | A configured address is reissued. | **Survived** |
| Closure | A late release counts for a later closure. | Locked ranges are reissued early. | `membership` |
| Evidence | A hook may call a host both destroyed and existing. | That counts as evidence. | `fencehook` |
| Evidence | `reclaim` ignores an unsynced answer. | A host with a hung disk can be fenced. | **Survived** |
| Guards | Newly usable addresses are not inspected. | A configured address becomes free. | `command` |
| Guards | Overlaps are truncated before they are sorted. | Tolerated ones hide `docker0`. | **Survived** |
| Guards | A superseded domain must confirm the plan. | Every plan change fails. | **Survived** |
| Vectors | An unconfirmed host edits its live vector. | It forgets which sequences it has used. | **Survived** |
| Vectors | A vector covers a pending export. | Peers never pull it. | `replica` |
| Size classes | Small CIDRs never fill the required count. | A fragmented donor gives nothing. | `refill` |
| Gate | Any namespace may reattach an address. | A sandbox's address is duplicated. | `scenario` |
| Gate | One ID's permission to claim applies to all. | A gated address is duplicated. | **Survived** |
| `ringlet-veth` | DEL does not compare the ends of the pair. | A stale DEL disconnects a container. | **Survived** |
| `ringlet-veth` | A namespace keeps only its last static address. | Permitted pods are refused. | `plugin` |
| Reconciler | A changed endpoint is no change. | Routes are wrong until the next audit. | **Survived** |
| Agent | It generates a key for an existing cluster. | The cluster splits. | `runtime/kubernetes` |
| Agent | A pod is ready outside the recorded cluster. | Two clusters can serve pods. | `runtime/kubernetes`, indirectly |
| Deadlines | The probe stops during a long request. | A pause causes a refusal. | `test/cluster` |
| Storage | An earlier directory sync covers a promise. | A restored copy goes undetected. | `storage` |

## What the first two sets show

Tests for the first set's weak files did not raise the second count. Bugs in the data structures, storage and the agent were mostly caught. The survivors are error paths, second lines of defence and single operands of a guard, which no fault schedule isolates.

So a script removed each operand of `&&` and `||` in turn, in 16 files of `gate`, `command`, `request`, `overlap` and `epoch`. It ran only the packages whose tests take under a second. They detected 72 of 126 mutants, and 89 after tests were added for the survivors with the worst consequences. Some of the other 37 change no behaviour; none was run against the slower packages.

## Tests added before the third set

Two other models added 183 tests, and found no product fault. Each mutated the code that is new since cc51cfe, and ran a mutant only against its own package.

| Commits | Tests | Packages | Mutation | Detected afterwards |
|---|---|---|---|---|
| f746f94, 98bb537 | 118 | 11, among them `epoch`, `replica`, `ownership`, `membership`, `recovery` and `command` | Remove an operand, a condition, a call or an assignment, in 9 packages | 813 of 970 |
| 710b773, f12d766 | 65 | 14, among them `veth`, `firewall`, `routes`, `gc`, `gate` and `request` | Remove an operand, in 14 files | 117 of 161 |

Many of those tests were written against those mutants, so the figures do not predict the score on fresh bugs. `storage`, `transport`, `routetable` and `importer` got no tests.

## Third set, on 7d88f77

Another model reviewer wrote down 20 bugs before it read any test, any mutation or this page. Thirteen repeated a bug of the earlier sets. It replaced them before it read a test, but after it had read summaries of the added tests.

One replacement changed no behaviour: it let a batched scan request delay an urgent one, and the allocator never posts them in that order. It was replaced in turn by the second gate bug below, after the reviewer had read some of the gate's tests. No test detected either, so the count is the same with each.

| Area | Bug | Consequence | Caught by |
|---|---|---|---|
| Closure | A closed author does not lock a range. | A closed domain's late grant is adopted. | `epoch` |
| Closure | The generation gap does not grow with the number of closures. | An unseen record can outrank a takeover. | `epoch` |
| Closure | Earlier closures do not list a new domain as open. | A second recovery closes its own domain. | `recovery` |
| Evidence | Truncation of a hook's output goes unnoticed. | A truncated `ID exists` means "destroyed". | `fencehook` |
| Evidence | A sweep omits the verified hosts. | A mistaken report later fences a live host. | `membership` |
| Guards | `leave` accepts a scan after its timeout. | The host leaves after a refusal. | `command` |
| Guards | An IPv6 prefix tolerates overlaps. | A prefix that is in use is accepted. | `command` |
| Vectors | A reset of the vector resets the sequence. | Peers never pull a record. | `replica` |
| Vectors | A pull keeps naming a member table that the peer lacks. | The pull never ends. | `overlay` |
| Size classes | Only urgent demand takes small CIDRs from another site. | A host is not refilled until its demand is urgent. | **Survived** |
| Gate | `FinishScan` drops the releases between its batches. | Those addresses stay gated. | `allocator` |
| Gate | `AwaitGate` accepts a scan that began before the call. | A claim of a released address is refused. | **Survived** |
| `ringlet-veth` | The interface's MTU overrides the default route's. | Containers get too large an MTU. | `veth` |
| `ringlet-veth` | A failed ADD deletes a pair that it did not create. | A repeated ADD disconnects a container. | `test/containers` |
| Reconciler | Lost kernel events cause no reload. | Routes are missing until the next audit. | `routes` |
| Reconciler | A new block does not update forwarding. | Its traffic is not masqueraded until the next audit. | `routes` |
| Agent | An empty Secret replaces the keys. | The daemon's key file is empty. | `runtime/kubernetes` |
| Agent | A pod stays ready after its daemon has failed. | A faulty rollout continues. | `runtime/kubernetes` |
| Deadlines | The rollback omits an attempt that a pause interrupted. | A failed request leaks its address. | `request` |
| Storage | A caller that shares a flush ignores its deadline. | Requests hang with the disk. | `storage` |

Each bug ran alone against its own package, which caught 17. Every test that failed passes without the bug. The two survivors also passed `test/cluster`, `test/containers`, the daemon's tests and the simulator's scenarios and schedules. `test/kubernetes` did not run.

Twenty bugs are a small sample: 18 is consistent with a detection rate from 68% to 99% (exact 95% interval). Each bug changes at most three lines, and the 13 repeats show that model reviewers choose similar bugs.

## Second reading of two protocol rules

**Half of the previous voters** suffices. It intersects the majority that stored a write or the checkpoint, and leaves no majority that could still complete a write under the older epoch. Paxos uses only the current voters. The Spin configuration `voter-growth` passes in 860,680 states, and reaches a duplicate if half is rounded down.

**Omitting an export that its author does not list** assumes that the author's answer brings a completed export. One sequence broke that:

1. An export completes and is sent. Its author crashes before the merge is synced, so the export is pending again.
2. A round decides the author's answer, which clears its unreported addresses. The voters had answered before they stored the export.
3. The recipient's rewrite reaches the author and ends the export, without naming it.
4. The next answer has neither the token nor a record, so the round omits the export. Unless gossip brings the record to the voters, a later takeover reissues the addresses.

Pending exports now stay unreported after each answer. A unit test shows the missing record; the duplicate follows by reasoning. The rule is still not in the Spin model.

By reading, one more case belongs to the snapshot assumption: if a voter accepted a proposal with the export before the author's disk was restored, Paxos can decide it although the author answers.
