# N294: the addresses that a silent original had inherited were reissued

**Found by.** A model, as a lead from reading the fix of [N217](n217-clone-displaces-original.md). Another model reproduced it on real daemons.

**Symptom.** A clone with its own `machine-id` displaced its original, which rejoined with 13 inherited allocations. The original's daemon then stopped, and the clone was destroyed. The fence hook's true report, or `reclaim --destroyed --skip-silent`, gave the addresses to other containers. In the simulator, the clone's `leave` gave them away too. With a shared machine ID, the guard of `reclaim` waited for the original.

**Cause.** Only the original knew of those allocations, and only the guard of two commands asked it.

**Fix.** A host's answer to a poll lists the addresses that it holds without owning them, and the epochs keep that list while it is silent (`core/epoch/unowned.go`). A takeover gives each to its holder. An owner transfers the free ones to a suspended holder, and to any holder when it leaves. The protocol model now lets a takeover name a suspended member, and its invariants hold. The simulator again gives evidence against a predecessor while its containers run, once the successor has answered a round.

**Alternative.** Voiding the hook's reports about a cloned identity would have covered neither `reclaim` nor `leave`. It was not built.

**What remains.** These are cases of K7, in which a clone runs beside an original that the cluster cannot hear:

- The addresses are reclaimed before the original has answered a round under its new identity.
- Their owner allocates one before it has that round's epoch. [N327](n327-two-holders.md) prevents that afterwards, also for an owner in another domain.

**The limit of 4,096.** A takeover also reissued the addresses that a full list omitted. An entry now says that it is truncated, and while any domain has such an entry, rounds take over only listed addresses. Those reach their holders, which makes room for the others. A test for a full list would not do: the list shrinks while a silent holder's omitted addresses stay unlisted. A suspended holder with a truncated entry delays all other takeovers until it returns or is fenced. A running owner can still allocate an omitted address.

**The campaign.** It declares a predecessor destroyed before any round has listed the addresses, if the successor is connected and serves. It withholds that evidence from a successor that is cut off, and from the fence hook. Its operator also still stops the containers whose addresses belong to a closed or another domain. Without that, 4 of 4,000 schedules with such a restore stalled, and none had a duplicate.

**Tests.** `TestInheritedAddressesStayWithASilentOriginal` on real daemons, `TestInheritedAddressesGoToASilentOriginal`, the tests of `epoch/unowned_test.go`, and four mutations. `TestInheritedAddressIsProtectedBeforeARoundHasListedIt` is the expected failure. `TestTakeoverInAnotherSiteProtectsEveryInheritedAddress` covers the limit.

**Cost.** One optional field in an answer, and an extension key of up to 20 kB that is absent from a cluster without such addresses. A holder requests one more round once it owns them. Below cluster version 4, a coordinator of an earlier release ignores the list, so `reclaim` refuses as before.

**Narrowed.** A connected holder now requests the round that lists its addresses ([N488](n488-virtual-ip-after-import.md)), so the first case lasts about a second. What remains needs a holder that reaches no quorum, or more than 4,096 addresses in one site and a holder that does not reach their owner. The owner then has the same inputs with and without that holder, and promise 3 makes it allocate.
