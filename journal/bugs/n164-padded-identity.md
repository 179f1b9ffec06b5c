# N164: a zero-padded identity bypassed the guard of `reclaim`

**Found by.** A model that acted as a tester, by reading. It was then reproduced in the simulator.

**Symptom.** `reclaim --destroyed` of an identity whose epoch had a leading zero succeeded, although a container had one of its addresses.

**Cause.** The guard compared identities as text, and membership parsed them.

**Fix.** The guard parses them too.

**Test.** `TestReclaimGuardsEverySpellingOfAnIdentity`.

**Cost.** None.
