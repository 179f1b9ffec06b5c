# N220: a host with an old key and a name as endpoint was reclaimed

**Found by.** A model that acted as a tester of the fix of N176, on real daemons.

**Symptom.** As N176, for a host that advertises a name: 5 duplicates.

**Cause.** The guard knew only the source address of the host's refused connections.

**Fix.** Members redial an unreachable member. They now record a wrong key there as a refusal, under the endpoint that they dialed.

**Test.** `TestMemberWithAnotherKeyIsListedUnderItsEndpoint`.

**Cost.** `status` can list such a host twice, once for each direction.
