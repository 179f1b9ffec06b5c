# Finishing a recovery while hosts come and go

The rules for names below were later replaced: see [K1](bugs/k1-name-matching.md).

## Problem

On 1,800 daemons with 720 replacements an hour, `ringlet recover` did not finish ([promise-check.md](promise-check.md)). With some host always in repair, an inventory of names never finished either. Both had one cause: a step kept no state, so it needed one moment at which the inventory and the running fleet were equal. Four things voided a step:

| Cause | Change |
|---|---|
| A host answered the poll and departed before the inventory, so the inventory looked false. | Ask it again, for 1 s. Only a host that still runs stops the step. |
| A listed machine was booting, not yet confirmed, or in repair. | Keep one reading, the baseline, and collect its machines' answers over time. |
| The inventory still listed a destroyed machine. | Excuse a line that disappears, if its machine had answered recently. |
| A host was destroyed between the guard's survey and its inspection, which then failed after 20 s. | Count it as silent. This was also the stall of `block add`. |

[docs/internals/closure.md](../docs/internals/closure.md#the-baseline) has the rules and the safety argument.

## Options

| Option | Result |
|---|---|
| Only ask the hosts in the difference again | Not built alone. It cannot reach a machine that is booting or in repair. With 20 s from listing to boot and 720 joins an hour, four are always booting. |
| Count a name once it has ever answered | Unsafe. `TestSilentNameDoesNotStandForItsEarlierInstallation` is the counterexample. |
| Wait for the machines of one reading, and ignore later ones | Unsafe. A silent machine of that reading can admit a later one to the closed domain and give it addresses. The model loses an address within 70,000 states. |
| The same, and start again if an answer shows such a thing, or can no longer come | Chosen |
| Keep the baseline from one command to the next | Rejected. An operator who corrects the program and repeats the command would still release on the false reading. For the same reason, the command waits once for the lines that were added while it waited. That costs one boot time. |

The chosen design is termination detection. Only a machine without the closure can create another one that matters, and it logs that before anyone sees it. So it is enough to hear once from each machine that existed at one moment.

## What no design can do

Suppose that a silent line later disappears, or answers from a new installation. Either it was a broken or booting machine. Or it was a host of the lost site, which gave its addresses to a new machine and was then wiped. The command sees the same lines and answers in both cases, and in the second it must wait for the new machine. So it must take a new reading. If that happens to every reading, no safe command finishes on names alone. The only exception rests on the assumption that was already needed: a machine is not wiped and running again under its name within a minute.

## Mistakes

- **The ring does not show every transfer.** The first version looked only for new owners in the merged ring. The model lost an address after 4.9 million states: a donor completes an export, sends it, and crashes before the completion is durable. The closure then drops the export. The code had the same gap, so answers now name the recipients of dropped exports.
- **The guard relied on the last poll.** A host that had lost its data directory could acknowledge early, and be cut off before the inspection of its interfaces. Another model found that duplicate in review, minutes after `6111b29`. Such a host must now answer the step that releases.
- **The first design ignored the inventory's lag.** The testbed drops a destroyed machine at once, but a cloud does not. Every baseline would have had a line that was about to disappear.
- **A line that disappeared counted as a destroyed machine.** The campaign found a duplicate with seed 1110205840 on `c490add`. Survivor `b-1` answered while it was still joining, and was then powered off. The next inventory listed it by its identity, so its name was excused. The third listed it by name again, and nothing awaited it, so its addresses were taken over. The first fix, `b126b70`, made all lines added since the reading pending. That missed a survivor that changes to a line which is already listed, for example by a rename. The baseline now also follows each survivor that has answered by its node ID, and is replaced if that survivor's line no longer fits. So is one whose identity line changes to a name that is already listed.
- **Following node IDs did not replace the first fix.** `b90cf40` deleted it, and a review then found a duplicate: a survivor that had never answered took a destroyed host's name, and was excused by that host's answer. All three rules are now in force. A further review found that replacing the baseline for one host forgot the other survivors; they now always pass on. They exist because a disappeared line can be excused at all; an inventory with stable machine IDs would need none of them.

## Measurements

Simulated, with `go test ./internal/protocol/recovery -run '^$' -bench 'LostSite/hosts=180$' -benchtime 30x`. The smallest of three sites loses four in five hosts and all its voters. The lag is how long the inventory lists a machine before its daemon starts, and after its departure. The command's timeout is 120 s.

| Hosts | Replacements an hour | Lag | `b295d05`, 3 seeds | `6111b29`: median; maximum |
|---|---|---|---|---|
| 180 | 720 | 0 | 12 s; at most 19 s | 13; 20 s (30 seeds) |
| 180 | 720 | 20 s | None finished | 42; 48 s (30 seeds) |
| 180 | 3,600 | 0 | None finished | 23; 29 s (30 seeds) |
| 180 | 3,600 | 20 s | None finished | 52; 58 s (30 seeds) |
| 1,800 | 720 | 0 | Not run | 31; 33 s (3 seeds) |
| 1,800 | 3,600 | 0 | Not run | 36; 43 s (3 seeds) |

The four changes were not measured separately. With repairs of 10 minutes that overlap, an inventory of names now finishes within a minute of the first host's return.

With `ringlet-testbed bench lost-site --data-root /dev/shm/data`, on 1,800 daemons that shared 32 cores with other work. The testbed ends the command after 40 s, and begins to fill the block after 30 s.

| Seed | Replacements an hour | Result |
|---|---|---|
| 12 | 720 | `recover` took 24.7 s. All space returned, and no start was refused. This run predates the guard's fix above. |
| 13 | 3,600 | **Not finished.** The release was sent, but neither site decided a round for 40 s while the block filled. The space returned after that. 63,994 starts were refused. |
| 14 | 3,600 | **Not finished**, and no release. One step found a running host that the inventory lacked, and discarded the baseline. 70,350 starts were refused. |

No run had a duplicate or a loss. Seed 11, at 720 an hour with its data on a saturated disk, also did not finish: a sync took 2 s, and every measured start failed.

Under steady churn the release needs at least four steps of about 5 s: the closure, the reading, its joiners, and the added lines. A joiner often costs another, because its row must be confirmed before the poll begins. Polling only the awaited hosts and the voters should shorten the later steps, and was not tried.

## The survivors' free addresses

In the failed runs, ten survivors kept 1,770 free addresses while other hosts refused starts. That follows from the locks: the site was closed at 65 s and never released, and a survivor may allocate its locked addresses but not give them away. A hidden quorum could otherwise retire it, and reissue what it had given. Before the closure, its site had no quorum for an export. `TestSurvivorDonatesItsFreeAddressesOnlyAfterTheRelease` reproduces that state, and shows that another host obtains every such address after the release. The histories of those runs were not examined again.
