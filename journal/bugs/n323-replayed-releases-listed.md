# N323: a restarted host listed its old releases as unowned

**Found by.** A model that acted as a tester, on real daemons. The fix of [N300](n300-released-inherited-address.md) had caused it.

**Symptom.** A host answered a poll before its first scan had ended, and was then cut off. Its peers transferred 244 of their 253 free addresses to it, and refused starts.

**Cause.** A start gates every release in the log, also one whose address has since gone to a peer. The list of unowned addresses had every gated one.

**Fix.** A replayed release is listed only if a scan has found it or the epoch already lists it. Until the first complete scan, the host keeps all that the epoch lists for it. The addresses of an ended reservation are no longer listed either.

**Test.** `TestReplayedReleasesMoveNoSpaceToASilentHost`, `TestGatedAddressStaysListedUntilAScanHasPassedIt`, and the mutation `restart-omits-listed-addresses`.

**Cost.** A released address that no round had recorded before a restart is listed only after the first scan.
