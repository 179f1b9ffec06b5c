# N578: `import --finish` accepted a host that could not scan

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A daemon lacked its privileges, and its input omitted a container. No command mentioned the restriction, and the address was allocated again.

**Cause.** The guard read only the scan's error, and the reply had no list of unchecked hosts.

**Fix.** `import --finish` refuses for a daemon whose scan is restricted against its setting. It lists a host whose `scan` is `off` or `peers` as not checked, as the other guards do.

**Not changed.** With `scan = "off"`, the operator has chosen that only the input protects a container, so the tester's variant with that setting still ends in a duplicate. A refusal would leave such a fleet only `--force`, which also skips the checks for silent hosts.

**Test.** `TestImportDoesNotFinishWhileADaemonLacksThePrivilegesToScan`.

**Cost.** None.
