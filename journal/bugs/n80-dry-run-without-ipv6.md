# N80: the dry run refused a valid `ipFamilies`

**Found.** A model acting as a tester found it. On a cluster with IPv6, a configuration that listed IPv6 halted the rollout.

**Cause.** The temporary cluster had no IPv6 prefix.

**Fix.** It gets one if the running daemon has one, or if none answers.

**Test.** `TestDryRunHasIPv6ExactlyIfTheClusterHas`.

**Cost.** One more command in such a dry run.
