# N4: a late report reclaimed a reinstalled machine

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A host left, and its machine was reinstalled with the same machine ID. The true report about the old installation arrived while the new one was cut off, and reclaimed it.

**Cause.** A machine ID was forgotten with its member's row.

**Fix.** Each domain's epochs keep hashes of the machine IDs and nodes of its last 8,192 former members. Another node with such an ID, in any site, is recorded as sharing it for as long as it is a member. The record is a ring buffer of extension keys, so it needs no cluster version, and a delta carries one chunk.

**Test.** `TestLateReportAboutAnEarlierInstallationIsNoEvidence`, and the rule `remember_former_id` of the evidence model.

**Cost.** Up to 75 kB in a whole epoch, and 300 bytes in the delta of a retirement. A machine that is reinstalled with its machine ID needs `ringlet reclaim` when it dies, as the documents already said.

## Beyond 8,192 departures

A machine that was reinstalled after over 8,192 further departures from its site was not recognized. At 50 departures an hour, all in one site, that is a week.

**Fix.** From cluster version 6, the voters of the hubs keep every entry in an *archive* in their logs. A new voter compares checksums of ranges with each other one, and pulls the ranges that differ; after that it asks one peer a minute. An archiver that finds a member's machine ID under another node runs a round that appends the old entry to its own domain's history. So the rule for shared IDs is unchanged, and no other host needs the archive. Nothing runs until some history is half full. The rule `archive_former_id` of the evidence model came with it.

**Tests.** `TestLateReportIsNoEvidenceAfterAnyNumberOfDepartures` (also after a power failure, and after all voters are replaced), `TestHubsArchiveTheFormerMachinesOfASpoke`, `TestPullYieldsTheUnionOfTwoArchives`, and the mutation `archived-machine-id-is-ignored`. They put the departures into rounds directly. No run of real daemons has had that many.

**Cost.** 8 bytes per departure in the memory and the state file of each host that has been an archiver, and in one transfer to each new one: 3.5 MB a year at 50 departures an hour. With that many entries, an epoch with a departure takes an archiver 3.2 ms more (`BenchmarkMachineArchive`). A reused ID costs one round in each hub.

**What remains.** The archive cannot hold what no host has recorded: departures before cluster version 4, and those that a history had overwritten before version 6. It is also lost if every archiver is destroyed at once. For an ID without a record, every host has the same inputs whether the report means a former installation or the silent member. P11 requires a reclaim in the second case, so it happens in the first too. `TestLateReportIsNoEvidenceAfterDeparturesBelowVersion6` is the expected failure.

**Rejected.** An experiment removed the bound of the history. An epoch then had 0.9 MB after 100,000 departures, and 4.0 MB after the 438,000 of one year, which exceeds the 3 MiB of a message. Finding the shared IDs took 39 ms instead of 0.8 ms.

No record of bounded size works. Some two sets of former machine IDs then have the same record, so an ID that is in only one of them is either wrongly trusted or wrongly distrusted. A Bloom filter errs only in the safe direction. But by calculation, one of 75 kB would distrust half of all new hosts after a year, and the hook would stop reclaiming them (P11).

A model reviewed three more proposals, and built none:

- **A report that carries the identity.** The hook's output already does. The inventory knows only the machine ID, so the hook cannot tell which identity an entry means. An inventory that stores identities has no such bug today.
- **A report that carries the time of destruction,** and is ignored for a member that has answered since. It helps only with an inventory that knows this time, so it is an option and not a fix. The chart's reporter knows only when it saw the finalizer go, which is as late as the report.
- **Remembering only the departures whose report is still outstanding.** A machine that leaves and is never listed stays outstanding, so that set has no bound either.

The [controls](n487-controller-of-another-account.md) of each query do not help: the inventory is right about every other host.
