# N670: DEL failed after `nft -f` without a flush

**Found by.** A model acting as a tester of [the chains for each container](../port-chains.md), which caused it.

**Symptom.** After a saved ruleset was loaded on top of the running one, a DEL failed with "another program has changed the rules". podman does not repeat it, so the address stayed allocated.

**Cause.** The lookup by handles found the first copy of the container's rules, which looked intact. The second jump made the kernel refuse the deletion of the chain, and all 100 attempts repeated that lookup.

**Fix.** After a refused commit, ADD and DEL list the shared chains.

**Test.** `TestAddAndDeleteRemoveBothCopiesOfTheRules`.

**Cost.** One listing after each conflict.
