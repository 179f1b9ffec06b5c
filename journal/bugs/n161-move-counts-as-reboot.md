# N161: at cluster version 1, a move counted as a reboot

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** A host moved its data directory with `adopt-state`. Garbage collection then released a live sandbox's address, which was allocated again.

**Cause.** The log of version 1 records no boot, so a pending verification stood for a reboot. But `adopt-state` and a lost runtime directory cause one too.

**Fix.** At that version, a verified daemon writes the boot's ID to the data directory. A start that finds the current ID there infers no reboot.

**Test.** `TestLostMirrorAtClusterVersion1IsNoReboot`.

**Cost.** One more file in the data directory.
