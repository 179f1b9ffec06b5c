# N31: `import --finish` skipped a joining host

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A connected host that had not joined, and had not imported, made the command fail only in some runs. Repeating the command finished the import, and the address of that host's container was allocated again.

**Cause.** A fleet query ended with the last answer of a member. The answer of any other host counted only if it happened to arrive sooner.

**Fix.** Each report names its sender's gossip neighbors, and `audit/discovery.go` asks every named host before the poll ends. A connected host has a path of links to the asking one, so by induction along that path it has answered, or some host is listed as unanswered. All fleet-wide audits use this: the survey, the inspection, `check` and `map`.

**Alternatives.** Waiting a fixed time after the last member's answer was not built. It delays every command, and still misses a slower host.

**Test.** `TestFinishImportWaitsForAHostThatHasNotJoined` and `TestCheckWaitsForAChainOfHostsOutsideTheMemberTables`. The mutation `poll-ignores-revealed-hosts` removes the rule.

**Cost.** About 20 bytes per neighbor in each report, and one more round trip if a host has not joined. The fields are optional, so they need no cluster version. An older daemon omits them: a host whose only links go to older daemons can be missed until they are upgraded.
