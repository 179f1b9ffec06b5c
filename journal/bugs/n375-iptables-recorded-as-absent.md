# N375: an ADD recorded iptables as absent just after portmap had used it

**Found by.** A model that acted as a tester. It was a gap in the fix of N356.

**Symptom.** `iptables` disappeared at the end of an ADD, and was absent during the DEL too. The published port then led to later holders.

**Cause.** The ADD searched for the program after `portmap`, and the DEL ignores the failure of a program that was recorded as absent.

**Fix.** An ADD with published ports also searches before `portmap`.

**Test.** `TestFirewallThatDisappearsAfterPortmapIsNotRecordedAsAbsent`.

**Cost.** One more search of `PATH` in such an ADD.
