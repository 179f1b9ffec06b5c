# N589: a deferral did not end while any site decided an epoch every 10 s

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** After a power failure, a site's hosts deferred all their space although every one was back. A new small site got no share.

**Cause.** One timer removed the resolved blockers after 10 s, and every epoch of every domain restarted it.

**Fix.** Each blocker has its own time, 10 s after it was first seen resolved. That time is dropped if the blocker is suspended again or the site lacks its quorum. One timer replaces two, at no cost.

**Test.** `TestDeferralEndsWhileAnotherSiteKeepsChanging` fails without the fix.
