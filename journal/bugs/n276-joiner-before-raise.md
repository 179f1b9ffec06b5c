# N276: a joiner from before `cluster-version raise` was not logged

**Found by.** A model that acted as a tester of the fix of [N219](n219-joining-successor.md), on real daemons.

**Symptom.** A host lost its state beside a container, and stayed `joining` across the raise to version 4. It was paused and its peers restarted. A reclaim of its old identity succeeded, and the container's address was allocated again.

**Cause.** An entry was logged and flooded only if the version allowed that when its link opened.

**Fix.** Each host logs and floods its entries at the raise. The test also showed that an idle host never synced an entry that it had received, so each new entry now starts a sync.

**Test.** `TestVersionRaiseLogsAndFloodsKnownJoiners`.

**Cost.** One sync per host and entry.
