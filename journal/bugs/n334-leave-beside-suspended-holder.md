# N334: `leave` failed beside a suspended host with an outdated unowned entry

**Found by.** A model that acted as a tester, on real daemons. The fix of [N294](n294-inherited-addresses-reissued.md) had caused it.

**Symptom.** At cluster version 2, `leave` said that no peer took its last address, although two were reachable.

**Cause.** Only the listed holder may get that address, and a transfer to a suspended host needs cluster version 3.

**Fix.** The fix of [N329](n329-outdated-unowned-entry.md) ends the outdated entry. With a true entry the refusal prevents a duplicate, and now names the holder.

**Test.** `TestLeaveAtVersion2NamesTheSuspendedHolderThatPreventsIt`.

**Cost.** None.
