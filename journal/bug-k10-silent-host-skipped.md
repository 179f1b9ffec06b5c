# K10: guards skipped a silent host (partly open)

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** A host lost its state while a container kept running, and joined again. While it was paused, `reclaim --destroyed` of its old identity succeeded, and the container's address was allocated again.

**Cause.** The guard listed every silent host as not checked, and proceeded.

**Fix.** A declared identity's containers can be only on its own machine. `command/successors.go` refuses while a host that may run there is silent: a member with the same name, endpoint or machine ID that had not joined while the declared one still answered, or a new host of the site whose name is not known yet. Declaring both identities in one command succeeds.

**Alternatives.** **Open: `block add` and `unreserve`.** Any host could have a container with an address that Ringlet never issued. A silent host with one and a silent host without one give every other host the same inputs. So the only complete rule is to refuse while any host is silent. That was not adopted: among 1,800 hosts one is nearly always in repair, and the documents promise that a full block can grow during a split. Once the host is back, its gate claims the address, or `check` reports the duplicate.

**Test.** `TestReclaimWaitsForTheSuccessorOnTheSameMachine`, and the mutation `reclaim-ignores-silent-successor`. `TestPlanChangeProtectsTheAddressesOfASilentHost` is the expected failure for the rest. The scenarios' `transferDriver` dropped audit messages together with refill's, so its guards had never heard from any host. It now delivers them.

**Cost.** The reclaim of a wiped host waits while its successor is down. Two dead identities of one machine that joined under the same epoch must be declared in one command. The campaign's operator declared them one at a time, and so never finished in seeds 1100 and 1252; it now follows the refusal's advice.
