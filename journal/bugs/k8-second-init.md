# K8: a second `init` out of every member's reach

**Status.** Fixed by the [founding token](../founding-token.md), which refutes the proof below and replaces the record beside the key file. A new key, a restored token or `--without-token` still founds a second cluster, which is the expected failure in `TestSecondClusterOnTheBlockFailsCheck`.

**Found.** The documents stated it as an assumption. A reinstalled only seed without `cluster-id` founds a second cluster if `init` runs while it is cut off.

**Cause.** The host has no trace of the first cluster.

**Fix.** None is possible for the whole case. `init` now fails on more traces: see [N5](n5-init-despite-refused-members.md) and [N6](n6-seed-of-lost-site.md). One waiting host with `cluster-id` is enough.

A host on which `init` has succeeded also records the cluster beside its key file. If it later loses only its data directory, a repeated `init` waits 5 s for a member, and founds nothing. A reinstallation erases that file too.

**Proof.** Take a first installation whose seed starts before the other hosts, and a reinstallation of that seed with the same files behind a cut. In both, the host has an empty disk, the same configuration and key, and receives no packet. It must found a cluster in the first, so it does in the second. A longer wait changes nothing, because a cut can outlast it.

**Attempts to refute it.** A cluster ID derived from the key gives both clusters one ID, but each still hands out the whole block, and the alarm is lost. A mark in the key file is undone by the provisioning that installs the file. A required flag or token is in the script that repeats `init`. Requiring a second host forbids a one-host cluster, and fails when both are reinstalled.

**Tests.** `TestInitOnACutOffFounderThatHasLostItsDataDirectoryFoundsNothing`. `TestInitOnACutOffReinstalledSeedFoundsNothing` is the expected failure.

**Cost.** To found a new cluster on the same block and machine, an operator must delete that file, as the refusal says.
