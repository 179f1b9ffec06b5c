# N218: one reboot and one death stop a small site's reclaim

**Status.** Partly fixed. The rest is the cost of the fix of [K5](k5-restored-voter.md), with a proof below.

**Found by.** A model that acted as a tester, and reviewed the tests that K5's fix had changed.

**Symptom.** Of a site's three voters, one loses power and one is destroyed. The first returns with its current disk, so the site has a quorum. The destroyed host is fenced, but does not retire. Nor did any host that died or left later, until an operator ran `recover`.

**Cause.** A poll with a rebooted voter and no spare voter records a gap, which blocked every retirement until a silent voter answered. The destroyed one never does. A start without the runtime directory, or with a state from the mirror, counts as a reboot, because that state may be an old copy too.

## Fix

A running host's own ring and pending exports hold every transfer that it has made. While a gap is open:

- each answer brings both, and a linked set retires if all of its members have answered that way;
- a round takes over only the ranges of the members that it retires;
- a transfer to a host without an active row is an export.

The first version sent only the ring. The model found a duplicate in 4,671,639 states, which went away with the pending exports: an epoch can decide an export that its author never sees. The third rule came from reading the code. A host that is eligible only in a lost epoch could get a grant, and would not block its donor's reclaim. The protocol model decides each epoch once, so it does not check that rule.

**Tests.** `scenario/rebootedvoter_test.go`, the model `restored-silent` (5,068,277 states), and five mutations in `rules_reboots.go`.

**Cost.** While a gap is open, answers carry whole rings, and a joiner's first addresses need a quorum write. A new gap causes one more round. No format changed.

## A voter that dies after the reboot

The proof below needs D to be silent from V's boot on. But a reboot that no peer had noticed caused a round only after 8 s, and a death in that time left a gap too. V now requests the round at its confirmation, with an optional field of a notice. Only a voter that has not rebooted complies, so restored voters that confirm each other still wait. The window is now the two rounds that record the boot. Test: `TestSiteReclaimsAVoterThatIsDestroyedSoonAfterAnotherHasRebooted`.

## Why the destroyed voter must wait

Let V, D and W be the voters. Any number of other hosts and sites may be connected to W.

1. V loses power, and D is destroyed. V boots.
2. At the same moment V's disk is copied, and V and D are cut off. They admit a new host J (P43, P44), and D gives it addresses (P18). Then D is destroyed, J stays cut off, and V boots from the copy.

V has the same disk in both histories. W and every other witness have received the same messages, and the evidence against D is true in both. Only J differs, and no reachable host knows that it exists. So any rule that reclaims D in the first history gives duplicates in the second. `TestNoWitnessRevealsAnAdmissionThatARestoredVoterHasLost` runs the second with four witnesses in two sites, and they confirm V. Only a list of all machines separates the two, and `recover` reads one.

The same holds if D was suspended long before the reboot: in the second history, V first admits it again.

| Option | Why not |
|---|---|
| Trust a voter that witnesses of other sites, or change counts, have confirmed. | They confirm V in the second history. |
| Trust a disk that was shut down in order. | A snapshot of a stopped machine is such a disk. |
| Require a third host for an admission. | A cluster of three with one host down could not add a replacement. |
| Count a suspended voter only once the other missing voter is declared destroyed. | It would help unless both faults fall in one round. But two running hosts of three would have no quorum while the third is in repair, and no command could safely end that. Not built. |

`TestSiteReclaimsOnceARebootedVoterRestoresItsQuorum` has the first history as an expected failure, and then requires that `recover` returns every address.

## The campaign

c831aff had replaced a power loss in `TestJoinersPreferTheLargerDomainOnceItHasAQuorumAgain` with a crash. 291ace6 had counted a gap that cannot close as a lost quorum, which let the campaign's operator run both `recover` and `confirm-state`. `hasLostQuorum` is now that of a80d4a5 again, but the operator still does more than it did there:

| It runs | Only if | Schedules that stall without it |
|---|---|---|
| `recover` | A gap cannot close, every fenced member that it does not block has retired, and all 12 visits without `recover` have failed. The campaign prints how many schedules stalled so. | 30 of 1,000 |
| `confirm-state` beside unconfirmed members | The host's own site has lost most of its voters, which is the cost of K3's fix | 15 of 3,000 |
