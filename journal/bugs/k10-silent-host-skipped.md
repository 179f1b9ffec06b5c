# K10: guards skipped a silent host

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** A host lost its state while a container kept running, and joined again. While it was paused, `reclaim --destroyed` of its old identity succeeded, and the container's address was allocated again.

**Cause.** The guard listed every silent host as not checked, and proceeded.

**Fix.** A declared identity's containers can be only on its own machine. `command/successors.go` refuses while a host that may run there is silent: a member with the same name, endpoint or machine ID that had not joined while the declared one still answered, or a new host of the site whose name is not known yet. Declaring both identities in one command succeeds.

`block add`, `block enable-ipv6`, `unreserve` and `reserve --static` make no address usable while any host is silent. Any host could have a container with an address that Ringlet never issued, and a silent host with one gives every other host the same inputs as a silent host without. So no weaker rule is complete.

**Alternatives.** The first fix left the plan commands as they were, because among 1,800 hosts one is nearly always in repair, and a full block must be able to grow during a split. `--skip-silent` now serves those cases. It is an operator's statement, and a false one equals [K31](k31-false-declaration.md).

**Test.** `TestReclaimWaitsForTheSuccessorOnTheSameMachine`, and the mutation `reclaim-ignores-silent-successor`. `TestPlanChangeProtectsTheAddressesOfASilentHost` and the mutation `plan-ignores-silent-hosts` cover the plan commands. The tests that change the plan during a fault pass the flag, so their workload is unchanged. The scenarios' `transferDriver` dropped audit messages together with refill's, so its guards had never heard from any host. It now delivers them.

**Cost.** Those plan commands need every host, or the flag. The reclaim of a wiped host waits while its successor is down. Two dead identities of one machine that joined under the same epoch must be declared in one command. The campaign's operator declared them one at a time, and so never finished in seeds 1100 and 1252; it now follows the refusal's advice.
