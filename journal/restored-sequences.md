# Version vectors and restored disks

## Problem

A version vector had one entry per host, and the host saved its last sequence. In schedule 942245151, a restored disk lacked two grants that later records had replaced, so nothing proved it old. The host learned sequence 6 from one peer, and used 7 again, which another peer's vector already covered. That peer would not have pulled the new grant before the audit, and a takeover from its ring would have been a duplicate. Commit cc51cfe, which compares hashes, had no such case.

`TestVectorDoesNotCoverTheWritesAfterARestore` scripts this. It failed on all 8 seeds.

## Options

A restore forks a host's history, and one number cannot describe two branches.

| Option | Result |
|---|---|
| Treat a peer's higher entry as proof of an old disk. | Not built. In that schedule, no reachable peer need have the entry: a record in a reply travels ahead of the vector. |
| Skip many sequences at each boot, by a constant or by the clock. | Not built. A second restore of one image skips to the same number, a clock can be wrong, and the new entry covers the lost branch. |
| Verify every causal message by hashes. | Not built. Under load the rings always differ, which brings back the [waits](mass-failure.md) that vectors removed. |
| One entry per process, named by a random 32-bit incarnation. | Chosen. Nothing is saved, so nothing can be restored. |

That also removed the logged sequence, the omission of a rebooted host's own entry from its queries, and the rule that kept members' unused entries. An entry now ends with its writer's last record, so restarts do not make the vector grow without limit. The ring interns the incarnation with the author, and a range still takes 28 bytes.

## Cost

`BenchmarkGossip` in `protocol/overlay` simulates 1,800 hosts. Each figure is the worst of three seeds, in bytes sent per host and second.

| | 100 grants a second | 1,000 grants a second |
|---|---|---|
| One entry per host | 2,140 | 12,219 |
| Every process draws an incarnation (commit c2e9e52) | 2,552 | 16,258 |
| The process that creates a node uses a constant, which is not sent (chosen) | 2,121 | 12,193 |

No daemon restarts in that benchmark. So the last row is the best case, and a fleet in which every daemon has restarted, as after an upgrade, sends what the middle row shows. A rebooted host's earlier entry also stays in the vector while its records do. Listing each member's incarnation in the member table would remove that cost, but would rewrite a row for each restart. It was not built.

## What remains

- Two processes of one host draw the same incarnation with a probability of 2⁻³². The audit stays for that.
- Records from before cluster version 3 have no incarnation, and share one entry per host.

The other cases of [assumption 6](../docs/safety.md#6-a-snapshot-does-not-lack-only-changes-that-its-peers-have-not-seen) do not come from vectors. Three temporary scripts each gave a violation on all 8 seeds, both on cc51cfe and on this code:

| The restored host has forgotten | And then | Result |
|---|---|---|
| An export that its voters hold | is confirmed, and misses the next round | Duplicate |
| Another host's export that it stored as one of three voters | reclaims that host together with the third voter | Duplicate |
| Its acceptance of an epoch | forms a quorum with the voter that missed the round | Two values for that epoch |

In the first, the voters see what they would if the donor had completed the export and died. The others could be closed by excluding a rebooted voter from quorums, but a site could then not recover from a power failure.

## Later

[Waves](waves.md) replaced the version vector. Records have sequences only below cluster version 5.
