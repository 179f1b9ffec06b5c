# K5: a restored voter has forgotten what it stored

**Found by** an earlier campaign, and then written into `docs/safety.md` as an assumption. A model acting as a tester showed it on real daemons: voter V stores the admission of J while voter W is cut off, J gets addresses from the third voter D, V is restored, D is destroyed, and V and W reclaim J's addresses.

**Cause.** Two majorities may share only one voter, and nothing told a rebooted voter's reply from any other.

## Fix, at cluster version 4

Each unconfirmed start draws a boot token, replies carry it, and epochs record it. A poll, proposal or quorum write with a voter whose token is new waits for one spare voter, so that it shares two voters with every majority. A poll that times out without one is decided, and records a gap. Until one of the silent voters answers, or `recover` closes the domain, nothing retires and nothing is taken over. [Membership](../../docs/internals/membership.md#rebooted-voters) has the rules.

## Options

| Option | Result |
|---|---|
| The voter copies the state of enough others, then votes normally. | Not built. With five voters, the others may answer before a ballot that the voter had promised reaches them. The model `restored-vote` shows the same race without `proposal_needs_spare_voter`. |
| Never go on without the spare voter. | Breaks P31 and P43: a bare majority would not return from a power failure. |
| A gap blocks only the members that were silent at its epoch. | **The model found a violation** in 147,040 states. The lost checkpoint can be the only one that shows the export of a host that was retired earlier. The other voter's old ring still names that host, so the round takes the range over. |
| A gap blocks every retirement and takeover. | Chosen at first, and narrowed for [N218](n218-reboot-stops-reclaim.md). |
| The rebooted voter starts its round at once. | Three restored voters that had confirmed each other decided an epoch again before an unknown site could dial them. The round now waits 8 s. |

## Tests

`scenario/restoredvoter_test.go`, the models `restored-*`, and the mutations of `rules_reboots.go`.

The campaign's restore under load kept the machine off for 15 s, and waited until a peer had every epoch (1b055af). It now keeps it off for 1 s, and waits only for an epoch that a sole voter may have decided, and for one peer to have its ring. With no downtime at all, 3 of 3,000 schedules with that fault gave a duplicate. In each, witnesses confirmed a donor within 80 ms, before gossip had brought them its last grant: that is K4.

The test that 0ea516f changed expected a proof of stale state from an image that predates the founder's vote. Such an image draws a new node ID, so it has nothing to prove stale. `TestFounderRestoredFromBeforeItsVoteJoinsAsANewHost` restores that image again, and requires that it adopts nothing.

## Cost

- Two rounds after each reboot of a voter, and up to 20 bytes for each voter in an epoch.
- Without a spare voter, until those rounds: 1.2 s for a poll, and one retry, 150 to 500 ms, for a quorum write.
- **If a voter reboots while exactly a majority is left, and the other voters never return, reclaim needs `recover`.** In a site of three, that is one reboot while another host is dead and not yet reclaimed. With 21 voters it needs ten dead ones. `TestJoinersPreferTheLargerDomainOnceItHasAQuorumAgain` had that history by accident, and now stops a daemon instead of cutting its power. W cannot tell that history from the bug's: in both it sees V rebooted with a disk that agrees with its own, and D silent.

## What remains

1. **A restored voter and outdated voters form a majority that reaches no current host.** V and D decide epoch 2 while W is cut off. V is restored from epoch 1, and now reaches only W. Both see exactly what they would if V had rebooted and D had died in epoch 1, and P31 and P43 then require rounds, admissions and exports. So they decide epoch 2 again, or store a write that D's side never polls. They reclaim no host that has been silent since, but D's side can. Expected failure: `TestRestoredVoterAndAnOutdatedOneDecideNoEpochAgain`. The model reaches a duplicate without `write_needs_spare_voter`, which is what the timeout does.
2. **Several voters of one majority, or a domain's only voter, are restored together.** If every copy of a write is erased, the disks equal those after a power failure without that write. The rule tolerates one restored voter between two rounds. A rule for all of them would make `recover` necessary after each power failure in which any host dies. An only voter that is restored from before a second host joined equals one that has rebooted, and P31 requires it to go on. Expected failures: `TestReclaimWaitsForAnAdmissionThatSeveralRestoredVotersHaveLost` and `TestRestoredOnlyVoterDecidesNoEpochAgain`.
3. Below cluster version 4 nothing changes.
