# N125: restored hosts confirmed each other before a newer site could answer

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A site was restored from images that predated a second site, 150 ms away. It confirmed itself after 1 s and gave 51 duplicates.

**Cause.** The list of sites to wait for came from the images.

**Fix.** While a configured seed is no known member, rebooted hosts wait 5 s for each other, as they do for an unreachable site. Meanwhile the voters dial that seed. Waiting for the other site's redial was not enough: it can reach one host, which discards the proof together with its state. A host that has had a link to a running one that it does not know waits up to 10 s for its replica. A second tester showed that every address of a seed's name must be tested.

**Test.** `TestRestoredHostsWaitForASeedThatTheirDisksLack`.

**Cost.** After a power failure of the whole fleet, hosts with an outdated seed are confirmed after 5 s instead of 1 s.

## What remains

If the seeds predate the other site too, nothing hints at it. Waiting 4 s after every power failure failed two tests of the promised 1 s, so it was withdrawn. `TestRestoredHostsWaitForASiteThatNeitherTheirDisksNorTheirSeedsName` is an expected failure.
