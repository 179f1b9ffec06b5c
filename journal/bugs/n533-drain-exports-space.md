# N533: `drain` exports the space of a site (open)

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** In a site of two hosts, one is stopped and the other is drained. All of its free addresses go to another site, so they are missing in the next split. The command should fail instead.

**Cause.** `offerSurplus` keeps its round count below `firstExportRound` to prevent exports. But `listCandidates`, which it shares with `leave`, also allows them if the site has at most one active host.

**Next.** Pass `allowsExport` to `listCandidates`, and decide it in each caller. No fix has been tried.

**Test.** `TestDrainKeepsTheSpaceInASiteWithoutAnotherActiveHost` is expected to fail.
