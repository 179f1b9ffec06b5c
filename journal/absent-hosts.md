# Recovering while hosts are down

Commit `a2e4a45` replaced this protocol with [closure](closure.md).

## Problem

`recover` needed an answer from every host that was not declared destroyed. In a fleet of 1,800 one host is always in repair, so a lost site could never be recovered. The rule existed because any host's disk may hold the only copy of a destroyed host's export.

## Options

**Give new voters at once, and defer only the takeover** until each absent host has answered or been fenced. This was the plan. It is built, with the three additions below.

**Wait for one moment at which every host answers**, retried in the background. It is the old rule, and that moment never comes.

**Refuse late records at the recipient**, as a suspended donor's grant is refused. Not built. A takeover in the recipient's own site adopts such a record too, without any host to refuse it.

**Found a new domain for the site**, and leave the old one without voters. It is safe under every fault, but the survivors' space cannot reach a new host, and a one-site cluster gains nothing.

## What the plan missed

The Spin configuration `recover-absent` (356,986 states) has no violation with all of its rules, and a duplicate without any one of them.

- **"Or has been fenced" is not enough** (`repeat_reports`). The absent host returns, gossips the export to its recipient, which has already answered, and is destroyed. If that ends the wait, the takeover reissues the recipient's range. So a fenced absent host makes the whole fleet report again. This is the real cost of the design: the second wait includes whichever hosts are in repair by then.
- **A host that passes a record on can lose it** (`sync_while_waiting`), and then report without it. Syncing every change would put an fsync on each gossip hop for as long as the repair lasts, so only records whose author is not an active, reported host are synced.
- **A report must close links** (`report_closes_links`), as a promise does.

The model's first run found a duplicate with all rules on. It let a host that had restarted read a frame sent to its previous process, which TCP excludes, and the model was corrected. The same execution is real for a host that keeps running while cut off: it holds the record unsynced, passes it on, and crashes before it learns of the recovery. Only syncing every export at every hop, at all times, would close that. It is one reason for the assumption below.

## What no rule can exclude

Suppose that site B is cut off, moves its quorum to hosts that no responder knows as voters, and only then loses the old voters. The hosts of that quorum are merely absent from the recovery, and go on deciding. By the ordinary rules they may retire a survivor that is destroyed later, and take over a range that it has since exported under the new voters. They cannot know of the recovery, and the recovery cannot know of them. Either survivors give nothing away while any host is absent, which is the new-domain option again, or the operator confirms that absent hosts are down and not cut off. `--no-unknown-daemons` already made a confirmation of this kind, so it now includes this one. The command checks what it can: it needs a majority of the remaining hosts, and skips a domain whose known voters are mostly absent.

## Two recoveries without a common host

The first campaign with absent hosts reported two values for one epoch number in 8 of about 27,000 schedules. In the two traces that were read, one recovery succeeded, its hosts were destroyed, and the hosts that it had missed recovered again under the same ballot counter. With a survivor of the first, the older branch wins the merge and the second's new hosts look retired. A random offset would have hidden the collision without ordering the branches. But a later disjoint recovery must declare more of the fleet destroyed, so the counter now starts from that share. This is not in the model, and many failed attempts of the first recovery could still outrank it.

## Cost (simulated)

`BenchmarkFleetReportsAgain`: 3 sites of 600, one site destroyed, one other host absent and later declared destroyed.

| Seed | `recover` | From that declaration to the whole block in use | Reports sent by 1,199 hosts |
|---|---|---|---|
| 1 | 3.1 s | 9.6 s | 1,199 |
| 2 | 3.1 s | 9.7 s | 1,199 |
| 3 | 3.1 s | 12.1 s | 1,200 |
