# N685: a host on 6a547762 confirms a snapshot with the voters that drains have left (open)

**Found by.** A model as tester, on real daemons, in 3 of 3 runs. The fix of N531 caused it, and that of [N671](n671-drains-leave-too-few-witnesses.md) covers only upgraded hosts.

**Symptom.** Six of seven hosts are upgraded and drained. A snapshot of the seventh boots the old release beside one outdated host, and allocates a duplicate.

**Cause.** An upgraded host gives up its vote at any cluster version, and the old verifier counts only the voters.

**Next.** Move the votes only from cluster version 6, or keep them while a member runs an older daemon. The first brings N531 back until the version is raised. No fix has been tried.

**Test.** `TestDrainsBelowVersion6LeaveNoMajorityOfVotersToTwoOfSevenHosts` is the expected failure. It applies the old rule to the voters; it does not run the old daemon.
