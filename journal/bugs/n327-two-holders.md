# N327: `reclaim` passed although two hosts listed an address

**Found by.** A model that acted as a tester, on real daemons. The fix of [N294](n294-inherited-addresses-reissued.md) had caused it.

**Symptom.** A clone and its original had both inherited an allocation. The takeover gave its address to the clone, which released it and allocated it beside the original's container.

**Cause.** The guard skipped the address for each host that listed it, but a takeover names only one.

**Fix.** The guard skips an address only if the epochs list it for exactly one host.

A fence hook's report and `leave` pass no guard, and still give the address to either holder. So no host now allocates an address that an epoch lists for another member (`ownership/holders.go`). It can still transfer it, so the remaining holder obtains it after the release.

**Test.** `TestReclaimWaitsWhileTwoHostsListAnAddress`, `TestFenceHookTakeoverProtectsAnAddressThatTwoHostsList`, `TestLeaveProtectsAnAddressThatTwoHostsList`, and the mutations `reclaim-ignores-second-holder` and `owner-allocates-listed-address`.

**Cost.** Before `reclaim`, one of the hosts must release its allocation. After a holder has stopped using an address that it does not own, a request for it gets `address_in_use` until the next round of the holder's site reaches the requester. That needs a quorum there.
