# N380: `import --finish` blamed healthy hosts while a gateway's importer could not scan

**Found by.** A model that acted as a tester, on real daemons. The fix of [N363](n363-import-finishes-without-gateway.md) had caused it.

**Symptom.** The command was refused, and advised repeating the import on the other hosts that shared the gateway. That changed nothing.

**Cause.** The inspection dropped the allocations of a host whose scan had failed.

**Fix.** The refusal names the host without a complete scan. A first fix let the import finish beside a failed scan, which left a part of N363 open.

**Test.** `TestImportRefusalNamesOnlyTheImporterThatCannotScan`.

**Cost.** That of N363.
