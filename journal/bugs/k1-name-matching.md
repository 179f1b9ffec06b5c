# K1: the baseline's rules for names were patches

**Found by.** Models that reviewed the code; the journal and the documents listed it as a limit.

**Symptom.** Four reviews in a row each found a duplicate with a true inventory. The five rules that answered them still assumed that no machine is wiped and runs again under its name within a minute.

**Cause.** A line could be satisfied by an answer from before the reading, or by a node that was unknown at the reading. Neither node need have existed when the inventory was read, so the line could belong to another machine.

**Fix.** One rule replaces them. Each name needs a node of its own that is known before the reading, and that answers after it without having left. Such a node existed at the reading, and a true inventory has at least as many lines as there were nodes. So when every line has a node, none is missing. Names only guide the assignment. Each step now polls a second time, after the inventory, which also replaced the second question to unlisted hosts.

**Test.** `TestBaselineGivesNoNameToANodeThatWasUnknownAtTheReading`, `TestBaselineExcusesNoDepartureByAnAnswerBeforeTheReading`, and the property test `TestBaselineOfAnyTrueInventoryAwaitsASurvivor`. The tests of the five old rules pass unchanged. The closure model's configuration `names` is safe in 243,953 states, and misses a machine without any one of five clauses. The campaign now gives joiners the names of stopped hosts, and seven mutations remove parts of the rule.

**Cost.** Two polls a step instead of one. No format or message changed. A reading that lists a destroyed or booting machine can no longer be completed, so the command waits for one that does not.

## Measurements

Simulated, 180 hosts, 6 seeds, a timeout of 120 s: `go test ./internal/protocol/recovery -run '^$' -bench 'LostSite/hosts=180$' -benchtime 6x`. The lag is how long the inventory lists a machine before its start and after its end. [recovery-under-churn.md](../recovery-under-churn.md) has the earlier figures.

| Replacements an hour | Lag | Median; maximum |
|---|---|---|
| 50, as in the brief | 0 | 10; 10 s |
| 50 | 20 s | 13; 13 s |
| 720 | 0 | 17; 19 s |
| 3,600 | 0 | 49; 123 s |
| 720 or 3,600 | 20 s | **None finished.** Before: 42 and 52 s |

## Why the last row must wait

There, every reading has a line that is silent and later vanishes, or later answers from a new node. Call it X. In a second history, X is a cut-off host of the lost site. It gives its addresses to a machine Y that is installed after the reading, and is then wiped. Y is such a line of the next reading, and does the same. The command receives the same inventories and answers in both histories, and in the second a release at any time gives a duplicate. Only an assumption about how fast machines are reinstalled separates them.

`TestRecoveryFinishesWhileHostsAreReplaced` required a release in that history, with a lag of 8 s, so it was wrong. Its workloads are now in `TestRecoveryFinishesWhileEveryReadingListsADestroyedMachine`, an expected failure under K24 that still requires all space once the replacement pauses. The old test keeps both rates without a lag, and has two lower rates with one. At 3,600 an hour it may repeat the command, because one run in about ten exceeds 120 s.
