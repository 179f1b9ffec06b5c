# N687: a drained site kept its votes after another site's drain was canceled

**Found by.** The campaign (seeds 940039273, 950105681 and 950131473). It was not run on real daemons.

**Symptom.** Every host is drained, and one drain is then canceled. The hosts of another site keep their votes for a minute, so their `drain` fails.

**Cause.** A drained voter stops requesting rounds while all other hosts are drained, and only an epoch of the same domain resumed the requests. The voters' own reason for a round remained, but earlier rounds without a replacement had raised its back-off to a minute.

**Fix.** An epoch of any domain resumes the requests (`resumeDrainRequests`).

**Test.** `TestDrainedSiteBorrowsAHostAsSoonAsItsDrainIsCanceled`, which needs no particular seed. `TestDrainedSiteGivesUpItsVotesAfterACanceledDrain` replays the first two seeds.

**Cost.** A drained host reads each domain's voters once per epoch.
