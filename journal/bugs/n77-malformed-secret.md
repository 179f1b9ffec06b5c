# N77: a corrected Secret was never loaded

**Found.** A model acting as a tester found it. A daemon that restarted while the Secret was malformed never started again.

**Cause.** The agent copied any content, and copied again only while the daemon answered.

**Fix.** It copies only a valid key file, and also before each start. So a daemon restarts with its last valid keys, and a new pod waits for the correction.

**Test.** `TestDaemonStartsOnceAMalformedSecretIsCorrected`, `TestOnlyANewNonemptySecretReplacesTheKeys`.

**Cost.** None.
