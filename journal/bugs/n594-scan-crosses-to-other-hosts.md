# N594: hosts on one machine scanned each other's containers

**Found by.** A model acting as a tester of the fix of [N568](n568-import-skips-guest.md), which caused it. No release has it.

**Symptom.** From the third `check` on, each daemon reported and claimed the addresses of the other hosts' containers.

**Cause.** The search for sandboxes now listed the interfaces of the namespace outside the host, which gave the namespaces behind it peer IDs.

**Fix.** It lists none of a namespace that may be the outside, if that has an IPv4 address, as before.

**Test.** `TestThoroughScanGivesNoPeerIDToAnotherHostOfTheMachine`.

**Cost.** With `scan = "peers"`, a second interface still hides a sandbox.
