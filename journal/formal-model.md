# An exhaustive model of the safety rules

## Problem

The ring and membership rules came from a throwaway executable model that ran 30 million random schedules. Its random search had missed several duplicates that scripted schedules found, and `recover`'s commit was one atomic step in it. So two questions were open: does any order of events break the final rules, and which rules matter?

## Choice

Promela and Spin, because Spin is a Debian package and needs only a C compiler. TLA+ was not tried. Bitstate hashing was rejected: "no counterexample without this rule" means nothing if the search may have skipped states. `model/check.sh` therefore fails a search that hits a limit or any other assertion. That caught four searches at the 2 GB limit and one array index out of range.

One large configuration does not fit. A founder and a joiner with grants, exports, imports and re-admission, 3 rounds and 2 writes passed 13.6 million states and 2 GB without finishing. Without re-admission it has 1.4 million. So there are 15 small configurations, each sized to the shortest execution that breaks its rules. The 97 checks took 52 s and 9.2 CPU minutes on 32 shared cores (one run), and the largest search takes 720 MB.

## Keeping the state space small

In from the first version, so not measured separately:

- A record is a 15-bit integer whose maximum is the merge, and published records are a sorted set.
- A record is delivered only to the host that it names, and to the coordinator.
- A host is destroyed when its evidence arrives. Until then, a silent host can do all that a dead one can.
- Only the winning round is modelled.

Clearing variables that no later event reads:

| Version | `grants` | `chain` | `readmission` |
|---|---|---|---|
| No clearing | 504,920 | 6,165,255 | over 13 million |
| After each decision | not run | 6,846,675 | over 13 million |
| Also whenever a host stores an epoch or is destroyed | 256,925 | 3,899,469 | 3,373,460 |

The second row was a wrong guess. Whether an old epoch had been cleared depended on whether a host had learned the next one before or after the decision, which split equal states. The last `readmission` figure includes a second change: a suspended host requests admission in the step in which it stores the epoch.

## A flaw in `recover`

The original rule said that a promise drops the domain's stored quorum writes, and the code dropped the exports. Working out what the recovery model had to contain gave this execution:

1. A domain has lost the majority of its *previous* voters. Rounds are impossible, but quorum writes complete.
2. `recover` takes its census. Host J starts just afterwards, so the operator's confirmation was true.
3. J is admitted, receives a grant, and completes an export of it to F.
4. The voters promise, and drop the export. F answers before the export reaches it. Nobody asks J.
5. F adopts the range. J is destroyed. The next rounds see J as the owner and take the range over: a duplicate.

Restarting the attempt on a reported admission from outside the census was rejected, because a destroyed joiner that the operator cannot name would block every attempt. Instead the voters keep their exports, and the recovered epoch includes them as a round does (commit e5d23b0). The check `recover-joiner report_exports` is the old behavior, and finds the duplicate after 6,086 states.

## Mistakes in the models

- **One foreign host hid duplicates.** It was both the recipient of exports and the borrowed voter that received takeovers, so it held the address twice without a violation. Even publishing an export without a majority looked safe. The removals exposed this; those configurations now have two foreign hosts.
- **Three rounds were too few** for `single_epoch_majority`. The acknowledgements must be two epochs apart before a poll can miss both.
- **A false counterexample in `recover-restart`.** The model buffered a census answer from a process that had since restarted, and delivered it after the coordinator had promised another run. In the code that promise closes the link. The model now delivers such answers before the promise, or times the attempt out.

## Rules whose removal gives no counterexample

| Rule | Why it is redundant alone | Why it stays |
|---|---|---|
| `fence_before_retiring` | Evidence precedes the poll, so the fencing poll already sees every export that the dead host completed. We expected a duplicate here. | Removing it with `evidence_before_poll` or `poll_current_voters` gives one. After false evidence, it also protects the exports that the running host completes after the poll. |
| `evidence_before_poll` | The retiring round polls again. | The pair above. Also, only an answer to a later poll can refute evidence. |
| `apply_exports` | The fencing round has already decided the exports. | Removing it with `evidence_before_poll` gives a duplicate. |
| `poll_current_voters` | The next poll reaches them as the previous voters. | The pair above. The poll is also Paxos's prepare request, which the model abstracts. |
| `eligible_donor` | The grant carries the donor's old eligible epoch, so a recipient with a newer epoch pools it, and one with an older epoch is linked. | Removing it with `carry_eligible_epoch` gives a duplicate. Alone it would send ranges to the pool. |
| `carry_eligible_epoch` | An eligible donor's highest eligible epoch is its newest. | The pair above. |
| `refuse_fenced_sender` | A destroyed host never learns the epoch that fences it. | After false evidence, it ends the host's quorum writes. The model has no false evidence. |
| `carry_superseded` | The export's own version supersedes those records. | Removed. Causal delivery seemed to give it at no cost, but [that stalled rounds](mass-failure.md). |
| `generation_above_exports` | The voters have the record that an export supersedes, which is of the same generation. | A domain can take over its own export to a suspended host. Since `carry_superseded` is gone, removing this rule gives a violation in `local-generations`. |
| `omit_older_writes` | An old export is either decided already or loses to the takeover. | It lets voters delete writes, which bounds their storage and their answers. |
| `store_at_new_voters` | With causal delivery, whoever has the recovered epoch has the merged ring. | It costs one round trip in a rare command, and confirms that the new voters run before the domain depends on them. |

`checks.txt` expects no violation for each of these, so a change that makes one necessary fails `make model`. Most use the small `export-rotation`. These larger searches ran once, also without a violation:

| Removed | Configurations |
|---|---|
| `fence_before_retiring` | `exports`, `chain`, `joiner` |
| `evidence_before_poll`; `eligible_donor` | `readmission` |
| `apply_exports` | `exports` |
| `poll_current_voters` | `joiner` |
| `carry_superseded`, alone and with `omit_older_writes` | `exports`, `generations`, `export-quorum` |
| `omit_older_writes` with `generation_above_exports` | `exports`, `generations`. In `export-quorum` the search reached the memory limit at 11.3 million states. |

## The tolerance table

The voter counts and the sequential failures in `docs/safety.md` come from `epoch.NewFirst` and `ComputeNext`: the first site's hosts failed first, one every two rounds, until `IsPollQuorum` was false. Evidence made no difference at any size.
