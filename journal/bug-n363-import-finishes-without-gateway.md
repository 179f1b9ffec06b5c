# N363: `import --finish` freed a shared gateway whose importer had gone

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** Two hosts shared an old gateway. The one that had imported it left, or was reclaimed, before `import --finish`. Starts that waited for the finish then got the address.

**Cause.** The second host's import had skipped the address, and counted as complete for good. The gate ignores a host's own addresses during an import, so its claim came only after the finish.

**Fix.** `import --finish` has every host scan, and report the addresses of its own interfaces that it has not allocated. It is refused if no other host has allocated one of them. Repeating the import on the named host corrects that.

**Rejected.** A claim during the import would gate the address without an allocation, and a third host's import of it would then fail.

**Tests.** `TestImportDoesNotFinishAfterTheImporterOfASharedGatewayIsReclaimed`, `TestImportDoesNotFinishIfAHostJoinsDuringTheScans`, and the mutation `import-finishes-without-gateway`.

**Cost.** The command takes one scan longer, and up to 20 s if a host cannot scan. A report has one more field. A host without a complete scan, or with an older daemon, is not checked.

**Still open.** If only such hosts have the gateway, the import finishes, and a container can get the address. `TestImportDoesNotFreeTheGatewayOfAHostThatCannotScan` is expected to fail. No fix for that case is recorded as tried.
