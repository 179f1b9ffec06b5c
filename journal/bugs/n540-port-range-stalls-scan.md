# N540: a large range of ports stalls the scan

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** One container published 10,000 UDP ports in both families, while others with one port started and stopped. No scan ended for as long as that lasted, so 13 of 17 restarts with a static address were refused with `not_ready`.

**Cause.** The scan lists every mapping, and first waits for a running repair, which does too. Each commit to nftables restarts either listing, up to 100 times. No fix was tried; [N539](n539-delete-burst-with-ports.md) has the options.

**Test.** `TestListingOfDestinationsDoesNotGrowWithAPortRange` is an expected failure. It shows the cause, by counting heap allocations, and not the refusal.
