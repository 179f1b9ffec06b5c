# N138: a failed import could not be repeated

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** After the operator removed a stale record, as the documents say, the repetition failed too.

**Cause.** Of two conflicting records, the first was claimed although the import failed. If that was the stale one, it blocked the live one.

**Fix.** Neither is claimed. A conflict between two hosts is not visible to the first of them, so the migration guide now names `ringlet release` for that case.

**Test.** `TestNeitherOfTwoConflictingEntriesIsClaimed`.

**Cost.** None.
