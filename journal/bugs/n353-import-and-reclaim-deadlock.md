# N353: `import` and `reclaim` each required the other

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** A founder was destroyed before another host had claimed an address in its range. The migration could not finish while that container ran.

**Cause.** The claim needs a running owner, and the guard of `reclaim` and `recover` refused because of the unclaimed address.

**Fix.** During an import, that guard omits the hosts that have not imported. Their addresses are then as protected as with a running owner: only claims are served, and `import --finish` waits for those hosts.

**Test.** `TestFounderThatIsDestroyedDuringAnImportCanBeReclaimed`, and the tester's script for both commands.

**Cost.** None.
