# N6: members found the seed of a lost site too late

**Found.** A model acting as a tester found it. After a site of 300 hosts was destroyed, a repeated `init` on its reinstalled seed sometimes founded a second cluster, although members could reach it.

**Cause.** The seed watch skipped a seed with an unfenced row, and relied on the topology. A gateway scans an unreachable site at 32 dials a second, and revisits a seed only after 10 to 20 s. `init` listens for 5 s. The watch also spread its probes over all rows, dead ones included.

**Fix.** A gateway that cannot reach a site probes its seeds every 0.5 to 2 s, and so does a host whose walk passes the member to which a seed's name led. Each host also takes over the probes of the silent members that it passes.

**Test.** `TestMembersContactTheReinstalledSeedOfALostSiteWhileInitListens`, `TestFewSurvivorsContactASeedThatIsNoMemberWhileInitListens`.

**Cost.** During a split, each gateway dials each seed behind it about every 2 s. A healthy fleet still runs no timer.
