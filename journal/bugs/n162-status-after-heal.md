# N162: status called hosts unreachable that had just answered check

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** For 16 s after a heal and a passing `check`, `status` advised `reclaim` and `recover`.

**Cause.** Only a direct link cleared a failed dial, which otherwise counts for 15 s.

**Fix.** A host's answer to a fleet-wide command clears it too, and also ends the split from its domain, which a second tester found to have its own 45 s. A dial that was in progress at the answer does not count either. Other relayed messages do not, because hosts choose donors and relays by whether they can dial them.

**Test.** `TestHostThatAnswersACheckIsNotUnreachable`.

**Cost.** None.
