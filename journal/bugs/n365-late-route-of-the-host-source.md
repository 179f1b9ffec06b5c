# N365: the host's first IPv6 packets to a container got no reply

**Found by.** A model that acted as a fixer, from one failure of `TestVethSelectsFamilies` on a busy machine.

**Symptom.** A ping from the host was lost 0.1 s after the host's first dual-stack ADD.

**Cause.** That ADD gives the loopback interface a source address, whose local route the kernel adds in the background. The route was missing directly after 885 of 900 such additions. The test's failure itself was not reproduced, so this cause is an inference.

**Fix.** The plugin first adds a temporary local route, as it does for the container's address.

**Test.** `TestHostSourceIsADeprecatedLoopbackAddress`.

**Cost.** One more request in the host's first dual-stack ADD.
