# N212: a crash during leave left the site short of a voter

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** The daemon restarted after its replacement as a voter. The idle site kept four voters of five.

**Cause.** The fix of N158 requested its rounds only after a refusal.

**Fix.** 15 s after each start, a member that is no voter requests a round if its domain has fewer voters than it may have.

**Test.** `TestHostVotesAgainAfterACrashDuringItsLeave`.

**Cost.** One timer for each start.
