# Review of the protocol changes since cc51cfe

Closure, evidence, witnesses, joiners' domains, epoch-only messages and version vectors were written side by side. A model that had written none of them read them together, and looked for duplicates, lost allocations and permanent stalls. All runs are simulated unless marked.

## Faults

Each test fails without its fix.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| No hello set `IsProvisional`, so two hosts that had rebooted without a witness confirmed an old disk at once. | Duplicate | Set it. | `TestProvisionalWitnessesDoNotConfirmAtOnce` |
| A joiner published evidence against an abandoned identity, lost that epoch in a crash, and resumed the identity after its retirement. | Duplicate | A notice waits for the log. | `TestJoinerDoesNotResumeAnIdentity…` |
| A closure precedes the ring on a link, and ends the identity. That turned off a restored survivor's check for lost addresses. | Duplicate | The check uses the closed identity. | `TestRestoredSurvivorDetects…` |
| A round decided an export that only a voter held, after its author had been restored from an earlier image. | Duplicate | See below. | `TestExportThatARestoredHostHasLost…`, `TestLostExportExpires…` |
| `PublishClaims` wrote over a locked takeover. | The range was unlocked; no duplicate was scripted. | Skip locked ranges. | `TestClaimInALockedRange…` |
| After two restarts, a non-voter's answer could omit an exported range. | An incomplete checkpoint; no duplicate was scripted. | Each start logs the pending exports as unreported. | `TestExportThatIsPendingAtARestart…` |
| A site that had just grown from two voters to three needed both previous ones. | One lost host ended its quorum. | A poll needs half of the previous voters, which intersects every majority. | `TestSiteKeepsItsQuorumWhileItGrows…` |

## An export that a restored disk lacks

The campaign found this duplicate. The first response was to narrow the schedule and document the limit.

| Option | Verdict |
|---|---|
| A rebooted host asks the voters for its exports before it is confirmed. | Not built. It needs new messages and up to 21 dials per reboot, and a host in a split must be confirmed without them anyway. |
| A witness shows the exports that it holds. | Not built. In a large site, a witness is rarely a voter. |
| A round omits every export of a host that has answered. | A duplicate. A crash can lose the merge of a completed export, which is then pending again. |
| An answer lists its host's pending exports, and the round omits that host's others. | Chosen. Without a restore, an omitted export is in the checkpoint, or began after the answer and is reported to the next poll. |

An idle site runs no round, so an omitted export would stay stored until its author is next cut off. An omission therefore causes a follow-up round, after which the export has expired.

Of 12,000 schedules weighted toward the original, wider restore, two gave a duplicate without the rule, and none with it.

One case remains: the host is confirmed, and then misses one of those two rounds. The voters cannot tell it from a donor that completed the export and died, so they must decide it.

## Suspicions that did not hold

| Suspicion | Why not | Basis |
|---|---|---|
| Closure fails together with non-voters, version vectors, added blocks or the raise. | 15,000 schedules weighted toward those pass. | Campaign |
| Daemons of cc51cfe strand the space of a second domain in their site. | `TestOldDaemonsExchangeSpace…` | Real daemons |
| The old `recover` takes a new daemon's answer for a promise. | It compares the promised ballot. | Reading |
| An old daemon's answer to an epoch query is taken for that of a concurrent ring query. | It always has the genesis. | Reading |
| A domain that was founded released becomes the takeover domain without a release. | The closure that names it is one more than its founder had. | Reading |
| A settling answer omits its ring. | The polled epoch is itself unreleased. | Reading |
| A release is forwarded while a late record hides a locked one. | The proposal stores that record on a majority, so the takeover domain never takes the range over afterwards. | Reading |
| A late grant of a host without the closure is adopted after its recipient has settled. | Their intervals overlap, so the donor's row stays and unsettles the epoch. | Reading |
| An old recovery puts the plan's revision above every generation. | It raised the number and the generation equally. | Reading |
| A closed epoch's records enter a block that replaced theirs. | They lose to the generation gap. | Reading |
| A new voter coordinates without the checkpoint. | Previous voters answer causally. | Reading |
| An export to a suspended host is lost in a takeover. | The voters store it like any export. | Reading |
| A local pause ends the probe for a clone's original. | A canceled dial counts as undecided. | Reading |

A draft of the version vector dropped the entry of any author without a current record, so a harmlessly restored host would have reused a sequence. It was corrected before it landed.

## Limits that were read but not scripted

- A survivor that has not rejoined yet misses a lost address whose generation exceeds that of its closed domain. It still stops using that address.
- A provisional daemon of cc51cfe counts as a confirmed witness.
- A coordinator of cc51cfe keeps a member's hook status when its machine ID changes.
- A mistaken report becomes void only at the next sweep: after up to about 50 s among 900 members.
- A joiner that leaves before its stalled domain returns takes the evidence against its abandoned identity with it. That row needs `reclaim`.

## Changed checks

| Check | Compared with cc51cfe |
|---|---|
| Testbed: convergence, named voters, the gate | Stricter. Each excuse now needs its old condition and a new one. |
| Testbed: survivors | One more identity, only with the same node and after a successful `recover`. The closed identity must own nothing. |
| Simulator: causality and plans | Narrower only for epoch-only kinds and closed domains' plans, as the protocol is. |
| `--allow-slow-refusals` | Its replacement skipped the HTTP server. It now uses it, and catches a planted delay of 600 ms there. No test times the kernel's socket or real peers. |
| The lost-identity test with three founders | It hid the quorum fault above. The original is back, and passed 12 of 12 runs on real daemons. |
| Pinned seeds | Those of a seed with only a genesis had no replacement. `TestSeedWithOnlyAGenesisRejoins` is one. |
| The narrowed restore under load | Widened again. |
| Other deleted tests | Renamed, or about the old recovery, the old route planner or daemons of 4aa8a3e. |
