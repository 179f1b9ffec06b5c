# N488: a virtual IP that moved after the import was unprotected

**Found by.** A model that audited the manual's assumptions.

**Symptom.** An imported address of a host's interface appeared on a second host. If that host's daemon was down when the importer released the address or was reclaimed, a container got it.

**Cause.** Only the second host's claims protected the address. Its answer to a poll lists such an unowned address, and then no owner or takeover frees it. But the host requested a round only to remove an address from that list, and never to add one.

**Fix.** A host requests a round whenever its unowned addresses differ from its entry, unless that entry is truncated. This covers every address that is configured by hand, and the inherited ones of [N294](n294-inherited-addresses-reissued.md).

**Rejected.** Commit 4c224661 reserved the address by itself, which needed [four more rules](../shared-gateways.md).

**Tests.** `TestVirtualIPThatMovesAfterTheImportOutlastsItsImporter`, `TestHolderRequestsTheRoundThatListsItsInheritedAddress`, and the mutation `holder-requests-no-round`.

**Cost.** One round of the site when such an address appears. An address is listed more often, so N329 and N376 are more likely. `check` still fails until the address is reserved as shared.
