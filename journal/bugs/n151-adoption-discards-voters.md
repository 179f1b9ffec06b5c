# N151: `adopt-state` discarded a site's voters

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** Three hosts were moved one by one without `adopt-state`, and their new identities became the site's voters. `adopt-state` on all three left the site without a quorum.

**Cause.** An identity counted as in use only if it held an allocation.

**Fix.** The command replays the member lists, and refuses to discard a voter of a cluster with other members. It cannot allow a minority, because it runs offline and does not know what is done on the other hosts.

**Test.** `TestAdoptStateDiscardsNoVoter`, which also follows the error's advice.

**Cost.** In a small site, a late `adopt-state` usually needs `leave` or `reset` first. The free space of a discarded identity still has to be reclaimed.
