# N413: a grant that follows its claimant's restart is not pinned (open)

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** A static request timed out on a paused owner, and the claimant's daemon restarted before the grant arrived. An ordinary start got the address, and the repeated request failed. No address was used twice.

**Cause.** The fix of [N36](bug-n36-late-grant-unpinned.md) registers the request only in memory, and a grant does not say what it answers.

**Failed attempt.** For 5 minutes after a restart, the host pinned every range of one address that it adopted. That passed the test below. But in a full block, an ordinary start that got the last free address then took 1.45 s instead of 1 ms (simulated), and the test of N36 failed. It was not committed.

**Not built.** A complete fix must save each request before it is sent, with its expiry and its refusal. That needs new log entries, and one more sync in each static request for another host's address.

**Test.** `TestAddressThatIsGrantedAfterItsClaimantHasRestartedIsPinned` is expected to fail.
