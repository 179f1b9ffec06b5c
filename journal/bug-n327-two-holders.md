# N327: `reclaim` passed although two hosts listed an address

**Found by.** A model that acted as a tester, on real daemons. The fix of [N294](bug-n294-inherited-addresses-reissued.md) had caused it.

**Symptom.** A clone and its original had both inherited an allocation. The takeover gave its address to the clone, which released it and allocated it beside the original's container.

**Cause.** The guard skipped the address for each host that listed it, but a takeover names only one.

**Fix.** The guard skips an address only if the epochs list it for exactly one host.

**Test.** `TestReclaimWaitsWhileTwoHostsListAnAddress`, and the mutation `reclaim-ignores-second-holder`.

**Cost.** One of the hosts must release its allocation first. A fence hook's report passes no guard, so it still gives the address to either holder. That is a case of K7: no record shows which of them runs the container.

**Expected to fail.** `TestFenceHookTakeoverProtectsAnAddressThatTwoHostsList`.
