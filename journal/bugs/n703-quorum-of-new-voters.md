# N703: `check` denied the quorum of a site whose voters were replaced

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A paused host prolonged `check` to 12 s, while the three hosts of another site were replaced one by one. It exited with 1 and advised `recover` for that site, in 15 of 18 checks.

**Cause.** It compared the voters at its end with the hosts that had answered its first pass. A voter that had joined since counted as silent.

**Fix.** Before it names a site, `check` asks those of its voters that it has not asked yet (`audit/quorums.go`). That poll ends as soon as the quorums are complete, because the voters could change again during the timeout for one that has left. The tester's script then showed it in 0 of 9 checks.

A host that leaves before it has answered is still listed as silent, with the exit code 2.

**Cost.** One more poll, only if a site lacks a quorum and has such a voter. It takes 3 s if that voter is silent.

**Test.** `TestCheckFindsTheQuorumOfVotersThatJoinDuringIt`.
