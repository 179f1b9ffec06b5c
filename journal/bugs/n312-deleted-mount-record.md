# N312: the advice for a lost disk let the daemon run an old copy

**Found by.** A model that read the manual. Another reproduced it on the executables, with a script in systemd's role.

**Symptom.** The operator deleted the mount record, as advised before `reset`. systemd restarts the daemon every second, so it ran the old copy under the mount point. Cut off, it reissued 10 of 10 addresses, and `reset` failed because the daemon was running.

**Cause.** The procedure removed the guard before the state that it guards against.

**Fix.** `reset --disk-lost` sets the state aside first and removes the record last, under the directory's lock.

**Rejected.** Advising to stop the daemon first leaves the same gap for a reboot, and for the Kubernetes agent, which stops it for only one command.

**Test.** `TestResetForALostDiskNeedsNoDeletionOfTheRecord`.

**Cost.** One more flag.
