# N579: a host whose first scan failed collected free addresses

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A matchmaker that could not scan grew from 512 to about 1,500 of 4,093 addresses, and healthy hosts refused starts at 60% to 67% full.

**Cause.** It ordered addresses to export them or to balance its site, but no host gives any before its first complete scan.

**Fix.** Until that scan, a host orders only for its own starts.

**Not changed.** Such a host still reports its own free addresses, and consents to a peer's `leave` or `drain`.

**Test.** `TestHostWhoseFirstScanFailsCollectsNoSpace`.

**Cost.** Its donors export by themselves meanwhile.
