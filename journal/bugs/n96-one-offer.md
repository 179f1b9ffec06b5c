# N96: waiting hosts used one offer per query

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** With one free address on each of 40 hosts, 10% of 32 starts on four hosts were refused.

**Cause.** A host whose query was suppressed took one offer from each shared list, however many requests waited.

**Fix.** It takes random offers until they cover almost twice its waiting requests. A host with one request still takes one.

**Test.** `TestSeveralHostsShareTheOffersOfOneQuery`.

**Cost.** None measured.
