# Cluster version 4 as the minimum

**Problem.** A cluster could run at any of four versions, beside daemons of three releases. That took 20 feature constants, 49 version tests in 30 files, four message kinds and a side file for boots. Thirteen known issues existed only below version 4 or beside an older daemon, and one of them (N427) had no known cause until its seed was seen to run at version 3.

**Decision.** A running node is always at version 4 or higher, and links only to daemons that support it. The decoders of stored data stay.

| Entry | Rule |
|---|---|
| A stored state | `protocol/node/migrate.go` appends the raise before any link or request. |
| A host that joins | `StoreGenesis` sets version 4, because its peer may run 4c224661 at a lower version. |
| A peer on 4c224661 below version 4 | It raises its own version from the preamble, which precedes every other frame. |

The raise needs no agreement, because versions merge by maximum. It is one log entry, so a crash leaves the old state or the raised one.

## Options

| Option | Result |
|---|---|
| Refuse to open a state below version 4 | A host that was off during the raise would lose its service, and the stored data of every release must open. |
| Delay the migration during an unfinished recovery, as `cluster-version raise` does | Every branch for version 3 would stay. The command waits only because its survey omits closed domains, whose survivors may run an older daemon. Those daemons are now refused anyway. The migration changes no closure or promise, so the recovery still blocks takeovers until it is repeated (`TestMigrationKeepsAnUnfinishedRecovery`, `TestRecoverClosesASiteThatTheReleasedDaemonsHaveFrozen`). |
| Report at least 4 from `Version()`, and log nothing | Not built. After a rollback, 4c224661 would run at the stored version on a log with later entries. |

**Cost.** The first upgraded host raises the whole cluster, which cuts off every daemon older than 4c224661. So a rolling upgrade passes through that commit.

## Tests of old data

Deleting the old versions also deleted the only way in which the simulator produced old data. `simulator.DowngradeImage` now removes from a log what an earlier version would not have written, and `MigrateFrom` restarts a cluster on such logs. About a fifth of the campaign's schedules start that way. It leaves epochs unchanged, so the six fixtures of real releases remain the authority on formats.

With real daemons, 24 hosts of three sites were upgraded from 4c224661 one by one through a split, and then raised to version 5. The checker found no duplicate among 5,708 addresses, no loss in 3,299 checks, and no refusal. A run that added a burst beyond the free space of one side refused 1,151 starts, none needlessly, and had no duplicate or loss either.

## What went wrong

- **The holds of the first release were not gated.** A first version released them with the raise, before the gate had started, so they would have been free without a scan. No test had covered those holds. The new one failed, and the release now follows the start of the gate.
- **The simulator built a log that no release could write.** `DowngradeImage` removed the sequences from the ring's records, but not from the exports that voters store. The epoch that suspended the author then merged both forms, which the campaign reported as an agreement violation. A real daemon numbers a record once, before it stores or sends it, so all copies are equal and the migration was not at fault (`TestStoredExportsOfVersion2EqualTheMigratedRing`).
- **Several unit tests had run at version 1 by accident,** because their fixtures never raised it. The tests of `ownership` had never seen a numbered record, those of the verifier no witness's answer, and the causality test reached comparisons by hash only below version 3. They now run the shipped paths.
- **A claim could wait 600 ms for nothing.** Hosts now exchange change counts before `init` too, which moved the random draws of every simulation. One seed then showed an old race: a claim overtook the epoch that named its owner, the owner answered with an older record, and the claimant waited for its retry. Such an answer now causes one early retry, after 100 to 200 ms.
- **Two tests depend on the draws.** `TestIdleRingShrinksAndComesToRest` expected K29 within 10 seeds, and now searches further ones. `TestOverloadEndsWithTheSearchesThatCauseIt` runs 128 seeds although K28 fails about one in 300, so a third of all changes of the draws make it fail. This one did.
- **The ring of a version 1 fixture changes at the start.** The owner of the block's first address gives it to the pool, which selects the site that decides the address plan. The compatibility test compares the stored digest, and expects exactly that change.

## What remains for old data

| ID | Needs |
|---|---|
| N292, N411 | A gateway whose allocation was released below version 4. Its reservation has no mark. A raise under 4c224661 marks it from the memory of the running daemons; the migration follows a restart, and cannot. |
| N340, N406 | Releases that were logged below version 4, until a snapshot drops them |
| N17 | An allocation or a pending release from before 4c224661 |

## The loosened checks

- The campaign must reach `refill.drains_failed` again. Only 2 of 1,500 schedules had reached it, so any change of the draws could have lost it. One leave in eight now has its handover proposals dropped.
- The exemption from the agreement check is `Host.MayRepeatVersions`, which a test sets. It had followed from every `ExcludeFromLedger` of a restored host.
- `docs/internals/safety.md` states that most restored-voter models let only two of three voters store writes, and which one does not.
