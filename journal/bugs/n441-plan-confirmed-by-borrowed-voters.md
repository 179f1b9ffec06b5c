# N441: the loss of one site undid a confirmed change of the address plan

**Found by.** The campaign, in 1 of 100,000 schedules (seed 70093656 at commit 4394da69). The loss was not reproduced on real daemons.

**Symptom.** `reserve --shared` succeeded in a cluster whose sites had two hosts and one. The disk of the single host then hung, and the other site was destroyed. The survivor lacked the reservation, so `recover` was refused for the gateway on its interface. Without such an interface, the recovery would have made the reserved address allocatable.

**Cause.** The command waited for a majority of every domain's voters. A site of under three hosts borrows voters, so both majorities consisted of the same two hosts of the deciding site. The loss of that site took every copy. Commit 4c224661 has the same rule.

**Wrong guess.** The refusal of `recover` was correct, so the simulated operator seemed to be at fault for not removing the address. That change would have hidden the loss of a confirmed change.

| Option | Result |
|---|---|
| Require one of each domain's own voters | Not built. A silent host loses its vote to borrowed ones, and may return after the loss. One powered-off host of a small third site would also fail every change. |
| Require answers from two sites, if two have unfenced members | Chosen. `recover` collects the plan of every existing machine, so one surviving copy suffices. |

**Cost.** In a cluster of two sites, a change exits with 2 while every host of the small site is unreachable and not reclaimed. That was already so for a site of three hosts or more. The change still takes effect. In other cases the command can wait for one round trip between the sites.

**Tests.** `TestPlanChangeSurvivesTheLossOfTheSiteThatLendsVoters` fails without the fix, for a voter and for a former voter. The mutation is `borrowed-voters-confirm-plan-alone`. The model's configuration `plan-site-loss`, which was written after the fix, loses the change without that condition.

`TestUpgradedClusterGrowsDuringASplitAndBecomesDualStack` had expected `block add` to succeed while the only host of the second site was cut off, contrary to the manual. It now expects the unconfirmed result, the use of the block during the split, and a successful repetition after the heal.
