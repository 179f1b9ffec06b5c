# N581: a burst of repeated ADDs was refused after a power loss

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** 432 and 322 of 500 containers that returned at once got `not_ready`, although the host was serving.

**Cause.** Each request named a new namespace, and so waited for a new, thorough scan. That scan needs the RTNL mutex, which the burst held. But a namespace of an earlier boot cannot exist.

**Fix.** A [vacant address](../former-addresses.md#the-missing-rule) needs no further scan. A request that precedes the daemon's first scan waits only for that one.

**Test.** `TestReturningContainerNeedsNoSecondScan`. In the tester's script, 0 of 500 are refused, and the slowest ADD takes 1.2 s on 3 cores.

**Cost.** Two bitmap operations per scan, and one per request.
