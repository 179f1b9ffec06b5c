# N208: the gate's claim released another host's allocation

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** A container configured the address of a container whose host had rebooted. That host released it.

**Cause.** Since the fix of N62, an owner took every claim for that of a new container.

**Fix.** A claim lists the addresses that a new container asks for, by the same condition as on one host. Only their holders can be replaced.

**Test.** `TestOnlyAContainersClaimReplacesARemoteHolder`.

**Cost.** One optional field in the message, which older daemons ignore. Their claims replace nothing, as before.
