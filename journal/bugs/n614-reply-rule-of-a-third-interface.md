# N614: DEL of the second of three interfaces deleted the only reply rule

**Found by.** A model acting as a tester, in the fix of N557.

**Symptom.** With a strict `rp_filter`, the block of the later interfaces no longer reached the first one.

**Cause.** The third interface had only a fallback route to that block, and added no reply rule.

**Fix.** A pair also adds the rule for a destination that it can inherit from another later pair.

**Test.** `TestFirstInterfaceRepliesToTheBlockOfAFallbackRoute`.

**Cost.** N557's requests also apply to such a pair.
