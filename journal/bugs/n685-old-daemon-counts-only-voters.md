# N685: a host on 6a547762 confirmed a snapshot with the voters that drains had left

**Found by.** A model as tester, on real daemons, in 3 of 3 runs. The fix of N531 caused it, and that of [N671](n671-drains-leave-too-few-witnesses.md) covered only upgraded hosts.

**Symptom.** Six of seven hosts are upgraded and drained. A snapshot of the seventh boots the old release beside one outdated host, and allocates a duplicate.

**Cause.** An upgraded host gave up its vote at any cluster version, and the old verifier counts only the voters.

**Fix.** A drained host answers as leaving only from cluster version 6 (`FeatureDrainedVotes`). It logs the raise like the start of a drain, so its command waits for a round that may follow from an earlier answer. Below that version, `drain` fails on a voter and names the raise. The epochs still list drained hosts, so they get no fragments or takeovers.

**Rejected.**

- Moving the votes once every member of the site is upgraded. Any host may be rolled back until the raise, and has the old verifier and the few voters at that instant.
- Upgraded hosts that refuse to be witnesses of an old daemon. The outdated host may run the old daemon too.

**Tests.** `TestDrainsBelowVersion6LeaveNoMajorityOfVotersToTwoOfSevenHosts` and `TestDrainWaitsForARoundThatTheHostHasAnsweredBeforeTheRaise`, the mutation `drain-moves-votes-beside-old-daemons`, and the model's rule `keep_votes_until_raise`. The tester's script passes once it accepts a failed `drain`, and then still fails on the build before the fix.

**Cost.** [N531](n531-drained-hosts-keep-their-votes.md) remains until the version is raised, as in 6a547762.
