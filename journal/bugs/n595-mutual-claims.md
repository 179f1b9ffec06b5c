# N595: two hosts that had each other's addresses never rested

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** Each made 280 scans a second.

**Cause.** A claim makes the owner scan, and each scan ended with that host's own claims.

**Fix.** A failed claim is repeated at most once a second, unless a command waits for the scan. The tester's script then counted 3 scans in 10 s.

**Test.** `TestHostsThatHaveEachOthersAddressesRest`.

**Cost.** A refused claim can skip one scan.
