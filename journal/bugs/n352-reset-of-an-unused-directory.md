# N352: `reset` reported success for a directory without a state

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** The daemon's `data-dir` came from its unit. A plain `reset` exited with 0, and the restored snapshot kept its identity.

**Cause.** The command refused only a missing directory, and systemd creates the default one.

**Fix.** `reset` refuses the default directory if it is empty and the runtime directory has no state of it. The first attempt refused any such directory, which broke the reset of an empty mount point. A default directory with the files of an earlier installation is still reset.

**Test.** `TestResetRefusesADirectoryThatNoDaemonHasUsed`.

**Cost.** A script that resets a machine which has never run the daemon must pass `--data-dir`.
