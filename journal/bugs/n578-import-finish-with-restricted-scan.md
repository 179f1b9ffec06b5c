# N578: `import --finish` accepted a host that could not scan

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A daemon lacked its privileges, and its input omitted a container. No command mentioned the restriction, and the address was allocated again.

**Cause.** The guard read only the scan's error, and the reply had no list of unchecked hosts.

**Fix.** `import --finish` refuses while any host's scan is restricted, by its privileges or by its setting, as `recover` does. `--ignore-sandboxes` asserts that the inputs are complete, and skips only this check.

**First attempt.** It refused only for missing privileges, and listed a host whose `scan` is `off` or `peers`, because such a fleet would have been left with `--force`. The tester's variant with `scan = "off"` still ended in a duplicate, after the list had been printed.

**Rejected.** One full scan at the import, whatever the setting: an unlisted address stays unused only while later scans see it.

**Tests.** `TestImportDoesNotFinishWhileAScanIsRestricted`, and the import of `internal/cli/cli_test.go`.

**Cost.** A fleet with a restricted scan needs the flag once.
