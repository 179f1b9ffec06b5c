# N668: with one of three hosts drained, one failure ended the quorum

**Found by.** A tester (a model), on real daemons. The fix of [N531](n531-drained-hosts-keep-their-votes.md) caused it.

**Symptom.** One of three hosts is drained and keeps running, and another is destroyed. No host joins and `reclaim` is refused, also after `drain --cancel`.

**Cause.** `selectVoters` dropped every drained host, which left two voters. Five hosts with one drained likewise tolerated one failure instead of two.

**Fix.** 2*k* and 2*k*+1 voters have the same majority, so one drained host pads an even number as the *spare voter* (`core/epoch/spare.go`). Its `drain` succeeds although it votes. The epoch names it, so two drained voters cannot both take themselves for the spare. Its command still waits while it is a previous voter, or while a round may follow from an answer before its drain.

A spare voter is not kept when all others are drained too. The same function gave the vote of the last undrained host, during its `leave`, to a host whose drain had succeeded. The leaver now keeps it, and the leave is refused.

A fully drained site that was cut off decided a round every 2 s, because each host kept requesting its replacement. Those requests now back off to 20 s (`TestFullyDrainedSiteSlowsItsRoundsDuringASplit`).

**What cannot be fixed.** Let *u* hosts be undrained. After the termination of all drained hosts, those *u* must be a quorum. Any two quorums intersect, so every quorum needs an undrained host. With two of three hosts drained, the third must therefore not fail, under any rule. With majorities, up to *u*-1 drained hosts could vote. But each beyond the spare voter would raise the majority, so the undrained hosts would tolerate fewer failures after the termination. The safety page states the cost.

**Tests.** `TestDrainOfOneHostLeavesTheFailuresThatASiteTolerates`, `TestSpareVoterCanBeTerminatedAfterFurtherDrains` and `TestLeaveGivesNoVoteToAHostWhoseDrainHasSucceeded`.

**Cost.** An extension of about 15 bytes in the epochs of a domain that has had a spare voter. A coordinator of commit 6a547762 selects none. The refusal of that `leave` takes 15 s.
