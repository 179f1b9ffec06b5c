# N213: a site whose hosts had stopped one by one stayed unconfirmed

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** All five hosts of a cut-off site booted after a long downtime, and none served.

**Cause.** [K3's fix](k3-outdated-peers.md) needed most voters, and each shutdown had replaced a voter by a host of another site.

**Fix.** If at least half of a site's members are suspended, a majority of its members counts like a majority of its voters.

**Test.** `TestCutOffSiteRecoversAfterItsHostsHaveStoppedOneByOne`.

**Cost.** K3 remains for such a majority too. In that state an answer lists members, not only voters.
