# N453: a rollback from BGP cuts off a node that makes no check (narrowed)

**Found by.** A model that acted as an operator.

**Symptom.** `helm rollback` from `bgp` to a revision without peers stopped all traffic between nodes until the rollout had finished.

**Cause.** Helm deletes all BIRD pods at once, and checks no step between the modes.

**Fix.** The new pod refuses to take over, and a deleted BIRD runs on while its daemon needs it. See [the options](../chart-networking.md#rollbacks-and-modes-that-lose-traffic).

**Test.** The step "rollback that skips the steps" of `TestChartConnectsRoutedSitesWithBGP`. It removes the previous pod and revision of one node for the expected failure.

**Still open.** A node that reboots or joins during the halted rollout has no BIRD, and a pod that replaces no other makes no check. Its pods are unreachable until the release is back at the revision of the other nodes. The agent of commit `4c224661` makes no check at all, so a rollback to that release must first leave `bgp`; this case follows from the code and was not run.

**Failed attempt.** We gave the DaemonSet `ringlet-bgp` the annotation `helm.sh/resource-policy: keep`, and ran that step on three real nodes. The node then had a BIRD and its routes, but still lost every packet to the other site. It runs the halted revision, whose tunnel routes take precedence, and the other nodes refuse VXLAN. Helm would also never delete that DaemonSet, not even after the documented steps or an uninstallation. The change was dropped.
