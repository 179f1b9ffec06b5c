# New hosts without an operator

## Voters

A site's first 21 hosts stayed its voters. When the first 11 of 60 lost power, as one rack would, nobody could join. Each round now replaces up to three voters with members that have lower node IDs. Rack labels would guarantee a spread, but need a setting that can be wrong. A new random draw in each round would change the voters for ever, since each change causes a further round. The lowest IDs are a random sample that is also stable: a joiner among 600 hosts becomes a voter with a probability of 3.5%.

## A site without a quorum

A joiner whose admission stalls asks for a second domain. Three details mattered:

- Only the first three voters of each domain poll the stalled one. If every member did, as for a new site, a stalled joiner beside a healthy quorum would cause 1,800 floods.
- The stall has its own timer. The retry counter restarts with each epoch of any domain of the site, so a busy second domain would keep a joiner in the dead one.
- The first version left the abandoned identity as a blocker for up to 30 s after the old domain returned, in 3 of 8 seeds. Its evidence waited for an answer to a poll that the host no longer receives. It is now sent at once.

A new domain has one voter, its founder. A random schedule restored that host from an image just after it had acknowledged an admission, and the next rounds retired the serving joiner. Under one voter, a joiner now waits for the epoch that lists it, which other hosts store too.

A million schedules on commit 1009dc8, which lacks that rule, gave four duplicates: seeds 700039789, 700198881, 700238997 and 700669192. All four are that sequence, and all pass when only that rule is added.

The rule does not cover three voters. Two store an admission, one of them is restored, and it forms a quorum with the third while the other and the joiner are cut off. `TestOwnerSurvivesTheLossOfItsAdmission` scripts that, and it gave a duplicate although the coordinator's own ring named the joiner as an owner. So did the ring in each of the four schedules.

| Option | Result |
|---|---|
| Every joiner waits for the epoch. | Not built. It adds a round to each host's first allocation. |
| A rebooted voter counts in no quorum until the next epoch. | Not built. A site could not recover from a power failure. |
| A round adds a row for an owner that would retire without ever having had one. | Chosen. Only a lost admission causes that state, so other runs do not change. Older daemons accept a row without a name. |

The wait under one voter stays, because a joiner may receive its first addresses during those rounds. With more voters that also needs a split that hides the other copies of the admission, and then no reachable host knows of the joiner.

Temporary schedules then restored or cloned the host that had just founded a domain, stored a write, voted or decided, while hosts joined. They failed on 17 of 5,000 seeds on 1009dc8, and on none of 60,000 with both rules. A first attempt only made joins and restores more frequent, and found nothing in 1,000 seeds on 1009dc8.

## A voter that did not know it

In schedule 948440354, a joiner answered the first poll of a new domain and was cut off. The founder's epoch made it one of two voters. The joiner moved on to a second domain and left in order, so the first lost its quorum for good.

| Option | Result |
|---|---|
| The answer counts as an offer to vote, which delays a `leave` until that round is decided. | Not built. The surviving voters of a lost domain keep polling, so every new host of that site could not leave before `recover`. |
| A joiner becomes a voter only in a round that already lists it. | Chosen. By then it is admitted, and cannot turn to another domain. A round that adds a row always has a follow-up round. |

That alone kept the quorum, but left a suspended row that needed `reclaim`, on all 8 seeds of `TestJoinerLeavesNothingInTheDomainThatItHasAbandoned`. So a host that leaves now passes its abandoned identities to its voters. The same reading showed that a host forgot its offers to vote when it took a new identity.

## Seeds

In schedule 34400769 of commit cc51cfe, a seed still counted the links of two rebooted hosts, and redirected each to the other. Both then had a path and never dialed again. A redirected host now returns to the seed after 10 s, times 7 for each further redirect. Comparing process IDs after a redirect would have fixed only the reboot, not a link that is dead at one end.

A cold start of 1,800 daemons once stalled with seeds that accepted connections without answering. The same symptom appears with 299 real daemons and one seed that is stopped for 15 s, and then runs for 1% of the time. It is a congestion collapse: the backlog is first in, first out, so the seed pays for handshakes whose dialers have timed out and dialed again.

| Daemon | Hosts with a link, three runs on a shared machine |
|---|---|
| cc51cfe | 0, 0 and 0 after 70 s |
| Waiting hosts back off to 20 s | 298, 299 and 299 after 70 s; 249 in an earlier run |
| Also, the seed skips closed connections | All 299 within 40 s, in each run |

That this caused the stall of the 1,800 is likely, but not shown.
