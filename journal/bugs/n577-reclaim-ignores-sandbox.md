# N577: `reclaim --destroyed` returned the address of a running sandbox

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A host lost its state beside a sandbox and joined again. The reclaim of its old identity succeeded, and the sandbox's address was allocated again.

**Cause.** Only `recover` read the count of unknown sandboxes that each inspection carries.

**Fix.** Both commands share that guard, and `--ignore-sandboxes`.

**Tests.** `TestReclaimRefusesBesideASandboxOfAHostThatHasLostItsState`, and the mutation `reclaim-ignores-sandboxes`.

**Cost.** Such a reclaim needs the flag if the sandbox has no address of the cluster.
