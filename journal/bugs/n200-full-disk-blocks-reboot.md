# N200: another member's full disk kept a rebooted host unconfirmed

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** A host rebooted with a new address, and a member with a full disk had its previous one. It stayed `unconfirmed`.

**Cause.** The first fix of N43 repeated the probe for as long as a daemon closed it without a hello.

**Fix.** That fix was replaced: the daemon now sends this hello without waiting for its log, so the prober learns which node it is.

**Test.** `TestFailedDiskOfAnotherHostAtThePreviousEndpointDelaysNoReboot`.

**Cost.** None.
