# N98: a busy donor withheld the block's last addresses

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A host that replaced 100 containers a second kept the last four free addresses, and its peer refused every start.

**Cause.** A donor withholds what it predicts for its next 50 ms, from every order.

**Fix.** A request that has waited 600 ms gets those too, like pinned addresses. An offer's total includes them.

**Test.** `TestWaitingStartGetsAnAddressThatABusyDonorWithholds`.

**Cost.** In a full block, the donor's own next start may wait for a scan.
