# N95: another site's queries suppressed a search

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** Hosts of a site without a quorum refused starts beside a neighbor's free addresses, while a host of another site had waiting starts.

**Cause.** Any query suppressed the local one. A donor that cannot export does not answer another site's query, so the shared offers omitted it.

**Fix.** Only a query of the host's own domain suppresses its search.

**Test.** `TestQueriesOfAnotherSiteSuppressNoSearch`.

**Cost.** In a full block, one host per site floods queries, not one per fleet. The flood budget still applies.
