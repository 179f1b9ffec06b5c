# N363: `import --finish` freed a shared gateway whose importer had gone

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** Two hosts shared an old gateway. The one that had imported it left, or was reclaimed, before `import --finish`. Starts that waited for the finish then got the address.

**Cause.** The second host's import had skipped the address, and counted as complete for good. The gate ignores a host's own addresses during an import, so its claim came only after the finish.

**Fix.** `import --finish` has every host scan, and report the addresses of its own interfaces that it has not allocated. It is refused if no other host has allocated one of them. Repeating the import on the named host corrects that.

**Rejected.** A claim during the import would gate the address without an allocation, and a third host's import of it would then fail.

**Second fix.** At first a host without a complete scan, or with an older daemon, was not checked. If only such hosts had the gateway, the import finished. Each of them now causes a refusal that names it. An older release that runs the command itself still makes no check; see [N387](n387-unreserve-beside-older-daemons.md).

**Tests.** `TestImportDoesNotFinishAfterTheImporterOfASharedGatewayIsReclaimed`, `TestImportDoesNotFinishIfAHostJoinsDuringTheScans`, `TestImportDoesNotFreeTheGatewayOfAHostThatCannotScan`, `TestImportDoesNotFinishBesideAnOlderDaemon`, and the mutations `import-finishes-without-gateway` and `import-finishes-without-scan`. The third was an expected failure that named the address in a claim. An unfinished import accepts claims, since it consists of them, so the test now makes an ordinary start.

**Cost.** The command takes one scan longer. It needs `--force` while a host cannot scan, as in [K26](k26-host-without-scan.md), or runs an older release. A report has one more field.
