# N102: a borrowed voter cannot leave while the borrowing site is cut off

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `leave` on a host of a healthy site is refused, because a site of two hosts has borrowed it as its third voter.

**Cause.** The host waited until every domain in which it votes had replaced it. No rule for when to leave can do better. Let the voters be b-1, b-2 and the leaver. If both others are only cut off, they keep their quorum without it. If b-1 is destroyed and b-2 is cut off, its leave ends that quorum for good, and the site needs `recover`. The leaver sees the same silence in both cases.

**Failed attempt.** Commit 0022ab3 let the host leave without that site, if the site's own members were a quorum. A second tester then showed that a power loss of the site, with both disks intact, left a [gap](n218-reboot-stops-reclaim.md) whose only silent voter had left. A dead host's addresses then returned only with `recover`. A refusal that ends with the heal is the smaller harm, so the change was undone.

**Fix.** From cluster version 6, the leaver passes its state as a voter to a proxy in its own site, which answers polls and proposals in its name after the heal. Both of the cases above then keep their quorum, and the proxy closes the gap.

| Option, compared by reasoning | Result |
|---|---|
| The leaver's last answer, kept in its own site's epoch | It closes a gap, but accepts no proposal, so b-2 alone decides nothing. |
| A hand-over before the leave, which a refusal undoes | The first proxy may already have acted, so a second attempt needs a two-phase commit. |
| A hand-over after the point of no return, to one proxy that the log names (chosen) | The vote is lost if that proxy is destroyed, as it would be with the voter itself. |

The leaver repeats its message until it is acknowledged, so the proxy may get it again after it has booted from an older disk. If the proxy compared its boot token with the one that it had at the arrival, it would then forget an accepted value and not count as rebooted. The message therefore names the proxy's token from an epoch. The model `delegation` (11,485 states) finds two values for one epoch without that rule, and without each of three others.

**Still refused.** A proxy coordinates no round, so the site's own members must be a majority of its voters. A site of one host has two borrowed voters, which are a quorum unless a split also separates them from each other. If both passed their votes on, the loss of that host would leave a quorum that can start no round. Letting only one of the two leave is safe, but the other is then still refused. Proxies that coordinate were not built. `TestBorrowedVoterLeavesAOneHostSiteThatIsSplitInThree` is the expected failure. A drain can be canceled, so it uses no proxy, and fails until the heal.

**Tests.** `membership/delegation_test.go`, four mutations in `rules_delegation.go`, and the campaign's action `leave_during_split`. In 3,000 schedules that were changed to always have such a site, 1,072 passed a vote on and 640 polled a proxy, with no violation.

**Cost.** Two message kinds, and one field each in the identity record, answers, acceptances and notices. Such a `leave` first waits for the timeout of its probe. The proxy sends a notice every 3 s until the heal.
