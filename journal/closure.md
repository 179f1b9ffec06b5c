# Closing a lost domain instead of reviving it

## Problem

The first two releases gave a lost domain new voters ([recovery.md](recovery.md), [absent-hosts.md](absent-hosts.md)). The operator stated which hosts were gone. That failed in four ways:

- Hosts that were down could return while cut off, form a quorum that nobody else knew, and admit a host. The recovered epoch retired that host without evidence, and all its addresses were issued again. Every statement had been true.
- The runbook took the destroyed hosts from `ringlet members`, and so declared a host in repair destroyed.
- Each absent host that was destroyed made the whole fleet report again. With 25 destructions an hour, 31% of the block was still stranded after 12 simulated hours.
- Two recoveries with no host in common could draw the same ballot (seed 22918250), and a crashed coordinator's freeze could arrive after another recovery had ended (seed 43415971).

All four have one cause: a statement about what is gone can name only what the cluster knows, and a revived domain competes with its own unknown history.

## Options

| Option | Result |
|---|---|
| Refuse while any member or voter of the lost domain is absent | Landed first, in `a2b4964`. It ends the hidden quorum, but still needs a statement about unknown machines, and fixes neither the churn nor the two seeds. Removed in `a2e4a45`. |
| An inventory of the lost site only | The model's `fleet_inventory` check loses an address after 85,650 states: the lost hosts can found another site's domain. |
| Close the domain, and release its space on an inventory of the whole fleet | Chosen. [docs/internals/closure.md](../docs/internals/closure.md) has the rules. |

## What the model missed

The rules were model-checked before any code existed. The simulator and real daemons then found no duplicate, but four faults of liveness:

- **A founded candidate must be added to the earlier closures.** The model does that inside its founding step, and the first implementation did not. Every second closure of a one-site cluster closed its own candidate, for ever: 41 of the first 1,270 schedules failed.
- **Nobody left to found the survivors' domain.** A small site borrows its voters from the lost one, and becomes the takeover domain. If its last member is then destroyed, it keeps a quorum of survivors, so it is not lost; but only an admitted host founds a domain. 6 of 40,000 schedules never recovered. The command now founds a candidate when no open domain has or can get a member.
- **Commands in lockstep.** Two commands that start together in a one-site cluster each found a candidate, and each closure closes the other's. They did so in every step. A random delay of up to 0.5 s after the poll ends that.
- **A lost site kept other sites' hosts from leaving.** Its survivors' failing rounds invited them to vote, and an invited host may not leave until that round is decided. The test with real daemons found it at its first `leave`. A round now invites only after it has a quorum.

Reading the code found two more. A survivor's routes came from its current identity, so they would have been withdrawn until the takeover. And `leave` waited to give away locked addresses.

## Deviations from the model's rules

- **The other domains are released one round later.** The rule was "after deciding an epoch that leaves no locked range". A real coordinator's ring can gain a late record between its proposal and the decision, and that record can hide a locked range which a later coordinator still sees. So the condition is evaluated on the checkpoint of the proposal, which a majority stores.
- **A plan's revision is the generation only after a closure.** Before one, older daemons may still coordinate, and they use the epoch number.
- **A host that drops a block keeps the closed domains' epochs.** It ignores their plans, and their records if those exceed its own plan. Dropping them would have left the components of those domains without an epoch.
- **A host of a falsely closed site refuses the new plan only while a container holds an address of a dropped block.** The rule refused for any adopted address. That host would then have kept allocating from space that had been reissued. Now it stops, and merges by itself.
- **The limit is 255 closures**, which keeps all gaps within 31 bits.

## Rewriting imported ranges

A closure locks every range that a closed host wrote, so owners rewrite their imports. Doing that with each coalescing added syncs to bursts: `TestSlowDisksCauseNoRefusal`, with 800 ms per sync, went from 0 to 13 refusals. A timer of 45 s after the import gave 0 again.

## Measurements

[recovery-under-churn.md](recovery-under-churn.md) has later figures. Simulated without churn, with the first version of `BenchmarkLostSite`: of 1,800 hosts, one site of 600 loses all its voters and half of its other hosts. The command took 17.7, 17.4 and 17.7 s, and all space was adopted when it ended.

In `TestLostSiteReturnsItsSpaceUnderConstantChurn`, the space returns with the first command after the return of the host that was in repair at the closure. Destructions and other repairs go on meanwhile.

## What random schedules find

Seven rules were removed in turn, and each mutant ran up to 2,500 schedules in which lost sites and mistaken closures were six to eight times as frequent as usual. Four mutants gave a duplicate: without the survivor's takeover, the wait for silent names, the generation gap, and the lock on transfers. Three did not: without the lock on adoption, settling, and the rule for late records. Each of those needs a destroyed host's last frame at one exact moment, so each has a scripted scenario in `scenario/recover_test.go`, in which its removal gives a duplicate.
