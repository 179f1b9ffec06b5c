# N533: `drain` exports the space of a site

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** In a site of two hosts, one is stopped and the other is drained. All of its free addresses go to another site, so they are missing in the next split. The command should fail instead.

**Cause.** `offerSurplus` kept its round count below `firstExportRound` to prevent exports. But `listCandidates`, which it shares with `leave`, also allowed them if the site had at most one active host.

**Fix.** Each caller tells `listCandidates` which other domains it may ask. A drain may ask only those of its own site, which it could not do before if its domain had a second active host.

**Test.** `TestDrainKeepsTheSpaceInASiteWithoutAnotherActiveHost`.

**Cost.** `drain` fails on the only host of a site, whose free addresses then return with its reclaim. Its votes still move.
