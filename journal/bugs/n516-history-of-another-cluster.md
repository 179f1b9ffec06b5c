# N516: a host brought its former cluster's history along

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** After `leave` and `reset`, a host joined another cluster. That cluster's history then named containers of the first one, at the addresses with the same offsets.

**Cause.** Segments held offsets but no cluster, and `reset` keeps `history/`.

**Fix.** A segment's header names its cluster, and a search ignores any other. A host deletes foreign segments once it knows its cluster. Those of 6a547762 name none: they go too if a foreign one exists, or if the host has joined anew and none names this cluster. Deleting them in `reset` was rejected, because most resets rejoin the same cluster.

**Cost.** Each start reads 4 KiB of every segment, in the background. Segments that a host has carried into another cluster before its upgrade cannot be recognized, and stay until they expire.

**Test.** `TestHistoryOfAnotherClusterIsDeleted`, `TestUnlabeledSegmentsStayOnlyInTheirCluster`.
