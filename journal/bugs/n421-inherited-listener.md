# N421: the daemon exited when it bound its peer port again

**Found by.** A model that repeated the tests, in one run of `TestDataDirectoryThatIsRenamedBackIsStale`.

**Symptom.** After it had set a stale state aside, the daemon exited with "address already in use".

**Cause.** A change of identity closes the listener and binds its port again. A child process that is created meanwhile has a copy of the listener until its `exec`. In a separate program, 101 of 14,526 such binds failed beside a goroutine that ran commands, and none of 43,344 without it.

**Fix.** The bind waits up to 1 s for a port that is in use.

**Test.** `TestListenerWaitsBrieflyForItsPort`.

**Cost.** If another program has the port, the error comes 1 s later.
