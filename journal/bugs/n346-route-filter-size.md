# N346: many blocks made the route filter too large

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it.

**Symptom.** With `net.core.optmem_max` at 20,480, the default of older kernels, the daemon reported `set-bpf: cannot allocate memory` from about the 30th block.

**Cause.** The filter of N309 loaded two fields for each block. The kernel expands each load to many instructions, and charges the old and the new filter to the socket together.

**Fix.** The filter loads the IPv4 destination once, and has two instructions for each block.

**Test.** `TestFilterOfTheLargestPlanFitsTheSocketMemoryOfOlderKernels`, which fails at the 29th IPv4 block without the fix.

**Cost.** None.
