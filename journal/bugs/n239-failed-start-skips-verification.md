# N239: a failed start cancelled the verification of a mirror

**Found by.** A model that acted as a tester of the fix of N230, on real daemons.

**Symptom.** A start restored an outdated mirror and then failed, for example on a port in use. The next start allocated forgotten addresses at once.

**Cause.** The need for a verification was recorded only after the listener and the replay, and the next start found an intact directory.

**Fix.** A file in the runtime directory records the restore before the store rewrites the data directory. The first fix wrote it only after the opening, which left a window for a kill. If the file cannot be written, the daemon warns and verifies only that start.

**Test.** `TestRestoredMirrorIsVerifiedAfterAFailedStart`, `TestRestoredMirrorIsVerifiedAfterAKillWhileTheStoreOpens`.

**Cost.** None.
