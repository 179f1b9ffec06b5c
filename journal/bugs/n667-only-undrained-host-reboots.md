# N667: the only undrained host stays unconfirmed after a reboot

**Found by.** A tester (a model), on real daemons. Before the fix of [N531](n531-drained-hosts-keep-their-votes.md), the terminations alone ended the quorum.

**Symptom.** Two of three hosts are drained and terminated. The third reboots before their reclaim. It stays unconfirmed, so no host joins and `reclaim` is refused, until `confirm-state`.

**Cause.** A host confirms itself only if it is the only member. The terminated hosts are members until their reclaim.

**Why it stays open.** Take two executions. In the first, the drained hosts are terminated and suspended, and the third reboots. In the second they are only cut off and suspended, and the third's disk is imaged. They return and get addresses from it, and the image then boots where it reaches neither. The host has the same disk and gets the same messages in both. A joiner knows nothing, and so shows nothing. Any rule that confirms the first confirms the second, which gives a duplicate. So recovery without an operator conflicts with uniqueness here, and uniqueness wins.

The campaign shows the same wait after a long downtime beside drained hosts of other sites, whose only voter is the rebooted host. They may have been cut off with the image, as in [N638](n638-depot-joiner-confirms-a-snapshot.md).

**What changed.** The advice for a missing quorum points to `ringlet status` on a rebooted voter before it names `recover`. The runbook says to reclaim promptly.

**Test.** `TestOnlySurvivorOfDrainedHostsIsConfirmedAfterAReboot` is expected to fail. `TestVotersThatDrainsHaveLeftConfirmNoImage` has the second execution, beside one outdated peer.
