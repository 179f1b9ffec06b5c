# N411: a shared gateway blocked `recover` for good

**Found by.** The campaign, in 1 of 100,000 schedules (seed 684003419 at commit f0436cbf). It was not run on real daemons.

**Symptom.** The owner of a released shared gateway was leaving when its site was closed. Every `recover` was then refused, because that host's interface had the address.

**Cause.** A host took the address for shared only while it owned it, or after the owner had answered its claim ([N187](n187-shared-gateway.md)). The leaver had given the address up, and no owner could answer before the recovery. A host that got the gateway after the loss of its owner blocked `recover` and `reclaim` in the same way.

**Fix.** A host does not report an address as unprotected if its reservation has the mark of a shared one, and keeps it after the command. No owner gives such an address to a container. `check` still uses the owner's answer, so it still finds a container that already has the address.

**Tests.** `TestSharedGatewayWhoseClaimHasNoAnswerDoesNotBlockRecover` and `TestSharedGatewayThatAHostGetsAfterTheLossOfItsOwnerDoesNotBlockReclaim`. The seed passes at that commit with this fix alone.

**Second fix.** Seed 685203075 at commit aba4f080 stalled with a reservation that had no mark. Below cluster version 4, a request had named the gateway, which is N187's open case. The owner's answer then ended the sharing, and the site was lost. The guards now still accept an address that was shared until such an answer, while it has its static reservation (`TestSharedGatewayThatAContainerGotBelowVersion4DoesNotBlockRecover`). Accepting every unmarked reservation would have included an operator's virtual IP. That seed passes too.

**Cost.** After such a recovery, a request can name the unmarked gateway until a claim arrives, as N187 describes. A restart of the sharing host's daemon already had that effect.

**Still open.** The second fix also accepted an address that was only presumed to be shared after a restart, which caused [N424](n424-presumed-shared-virtual-ip.md). Without that, the restarted daemon cannot tell such a gateway from a virtual IP, and `recover` is refused. `TestRecoveryFinishesAfterARestartBesideAGatewayThatAContainerGot` replays seed 688072564 as an expected failure.

**Narrowed.** No cluster runs below version 4 now ([minimum cluster version](../minimum-cluster-version.md)), and the seed passes. What remains is a container that has a gateway whose reservation has no mark (`TestSharedGatewayThatAContainerGotBelowVersion4DoesNotBlockRecover`).

**Attempts on that remainder.** None separates it from N424, so it stays open.

| Attempt | Result |
|---|---|
| The guard accepts an unmarked static reservation in an imported cluster. | Built. That `recover` succeeds, and `TestVirtualIPBlocksRecoverAfterARestartOfItsDaemon` fails: N424 returns. |
| Reserve an address as shared when a second host has it on an interface. | Not built. In both tests one container holds the allocation and one interface has the address, so the rule fires in both or in neither. |
| Mark old gateways in the migration. | Not built. Below version 4 a gateway's reservation and an operator's virtual IP are the same stored value, and clusters that commit 6a547762 has migrated no longer show a reservation's age. |

Commit 4c224661 passed the test only through what its running process remembered, and was refused after a restart too. Every upgrade is such a restart. Only the operator knows which of the two an address is, so the refusal now mentions the shared reservation. That takes effect without the lost owner, and `recover` then finishes.
