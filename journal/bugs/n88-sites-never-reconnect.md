# N88: sites never reconnected after reinstalling their hosts

**Found.** A model acting as a tester found it. During a split, every host left and joined again at its address. After the heal the sites kept two rings for good.

**Cause.** Each dial was answered by another node than expected. That counted neither as a link nor as silence, so nobody turned to the seeds.

**Fix.** A member that meets an unlisted host of its own cluster at a member's endpoint links to it, and so fetches the newer member tables. This needs no seed. A walk that meets only replaced or refusing endpoints also counts as an unreachable site, which brings in the seeds.

**Test.** `TestSitesReconnectAfterTheirHostsWereReplacedAtTheSameEndpoints`.

**Cost.** At most one more dial every 3 s, on a host whose walk passes a replaced member that is not admitted yet.
