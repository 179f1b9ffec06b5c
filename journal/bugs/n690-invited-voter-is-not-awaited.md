# N690: a slow site never got its third voter

**Found by.** The campaign (seeds 950154527 and 950154811). It was not run on real daemons.

**Symptom.** Behind a round trip of 2 s, a site of one host has two voters, and runs a round every minute without finding a third.

**Cause.** A round invites other hosts only once it has a quorum. By then they had answered its presence check, as witnesses for the slow voter. The check took that report, and the lack of one about their own links, for a host that runs but has lost its links. So the poll ended after 0.8 s.

**Fix.** A host's own report counts only if its request named that host, or if the check is complete. Until then the host is undetermined, and is awaited.

**Tests.** `TestHostThatIsAddedToACheckIsAwaited`, and the first seed as `TestSlowSiteBorrowsAThirdVoter`. Three scripted clusters with a slow site did not show the bug.

**Cost.** Such a poll waits for the invited hosts, within its existing limit of 12 s.
