# N136: a host that joins during an outage never joins its site's quorum

**Found by** a model acting as a tester. A host joined while its site's three daemons were stopped, and got a second domain. In a later split, its free addresses could not reach its neighbors, and it could not be reclaimed.

**Cause.** That domain's other two voters came from other sites, and rounds retained them.

**Fix.** A round borrows from other domains of its own site first. A voter starts a round if a voter from another site could be replaced by one of its neighbors. Only neighbors count, because a domain without a quorum lists its dead hosts as active, which would cause rounds without end. Voter selection is no safety rule, and no format changes.

**Test.** `TestHostThatJoinedDuringAnOutageNeedsNoOtherSiteAfterwards`, and the tester's script.

**Cost.** Two rounds when the site returns. The second domain now loses its quorum together with its site. The domains still do not merge, so a transfer between them needs a majority of the donor's voters, where two hosts of one domain need only each other.

**Failed attempt.** A transfer between two domains of one site skipped the quorum write. The claim then succeeded, but no epoch linked the two hosts. The reclaim of the destroyed donor therefore gave the address to a second host: `TestReclaimIsSafeAfterAClaimBetweenTwoDomainsOfOneSite`.

**Expected to fail.** `TestHostsOfTwoDomainsOfOneSiteShareSpaceWithoutAQuorum`. A merge of domains was not attempted.
