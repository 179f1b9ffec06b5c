# N580: `key status` took another order of the accepted keys for a difference

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** It exited with 1 although all hosts presented one key and accepted the same three.

**Cause.** It grouped the hosts by the keys in the order of their files.

**Fix.** It sorts all keys but the first.

**Test.** `TestOnlyTheOrderOfThePresentedKeyDividesHosts`.

**Cost.** None.
