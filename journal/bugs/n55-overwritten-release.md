# N55: a failed start's DEL overwrote an acknowledged release

A model acting as a tester found it. With the daemon down, `podman stop` and a failed `podman start` leaked the address.

**Cause.** The spool had one file for each ID.

**Fix.** It has one for each ID and namespace. The first keeps the old name, which older daemons read.

Appending to one file was not chosen: the daemon could remove it between its read and the append.

**Test.** `TestEntryOfAFailedStartKeepsTheOtherEntry`.

**Cost.** ADD lists the spool, normally empty, instead of checking one path. An older daemon discards the additional entries.
