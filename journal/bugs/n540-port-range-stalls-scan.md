# N540: a large range of ports stalled the scan

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** One container published 10,000 UDP ports in both families, while others with one port started and stopped. No scan ended for as long as that lasted, so 13 of 17 restarts with a static address were refused with `not_ready`.

**Cause.** The scan listed every mapping, and first waited for a running repair, which did too. Each commit to nftables restarted either listing, up to 100 times.

**Fix.** The scan reads the destination from the comment of each container's jump, and lists [at most five rules](../port-chains.md) for each container and family. In the same case, 0 of 29 restarts were refused.

**Test.** `TestListingOfDestinationsDoesNotGrowWithAPortRange`.
