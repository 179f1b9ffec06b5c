# Routing modes, BGP and network policy in the chart

**Problem.** In two sites with routed racks, the default chart made every node ready, yet no request crossed a rack. BGP took a hand-edited BIRD on each node, a dead session looked healthy, and NetworkPolicy objects were silently ignored. Unless a figure is given, the options were compared by reasoning.

## The default mode

`auto` must be the default only for new installations. A default in `values.yaml` would switch every release that never set `installRoutes`. So both values default to empty, and the chart looks at the installed DaemonSet. It keeps only `all` that way. Keeping any installed mode would keep `own` after the values for BIRD were removed.

Nodes in two modes cut each other off unless both accept VXLAN. Always accepting it would open a port and lower the MTU for users who never asked. The chart instead refuses a switch that skips `routing.acceptVXLAN`, or that goes to `bgp` before most nodes have a session.

## BGP

| Question | Rejected | Chosen |
|---|---|---|
| Where BIRD runs | In Ringlet's pod: two of those share a node during an upgrade, and port 179 | A DaemonSet of its own |
| Its image | Ringlet's: everybody would get BIRD and a C library | A second tag |
| How it stops | SIGTERM withdraws the routes at each upgrade. `persist` leaves them in the kernel for good after BGP is removed. | SIGKILL, and `-R` at the next start. SIGTERM only if the DaemonSet is gone. |
| When it runs | Only in the mode `bgp`: the switch would depend on two rollouts at once | Whenever there are peers. Its routes have a higher metric than Ringlet's. |
| A failed uplink's gateway | Following the default routes: the session would disappear with the route, and its alarm with it | The last gateway of each interface stays |
| Health | A file that the pod writes: a pod that never starts writes none | The daemon asks BIRD's socket, which also works without Kubernetes |

With three nodes in two sites, and a ping every 20 ms, none of 456 packets was lost while all three BIRDs restarted, and none of 2,051 during the three upgrades from `auto` to `bgp`.

A wrong guess: the netlink library's filter for default routes matches nothing with `FAMILY_ALL`. Only the test with real nodes showed that.

## Network policy

kube-router v2.1.0 had enforced an ingress policy in a trial. With IPv6 enabled, it names its sets without their `inet6:` prefix, so `ip6tables-restore` failed, and all IPv6 traffic passed while its pod was ready. The test found that because it checks both families. v2.10.0 passes. v2.12.1 needs Go 1.27, and was not tested.

kube-router leaves its rules when it stops. Deleting them in a `preStop` hook would open every pod at each restart, and its `--cleanup-config` also flushes IPVS. So the upgrade that disables it runs a pod that deletes only its rules.

A rollback or Argo CD deletes the DaemonSet without that upgrade, and the rules went on blocking. Now the enforcer's pod also deletes them if its DaemonSet is gone when it stops. kube-router's image has no client for that question, so an init container copies `ringlet-kubernetes` in, and each new release of Ringlet restarts the enforcers. The cleanup pods stay, because a pod that is in a crash loop at that moment runs nothing.

## Rollbacks and modes that lose traffic

A model that acted as an operator lost 44 to 104 s of traffic on four nodes with `helm rollback` from `bgp` to the first revision. Helm renders no template for a rollback. It deleted every BIRD at once, and each updated node then sent VXLAN to nodes that did not accept it. The same tester saw `direct` roll out on routed sites.

| Option | Result |
|---|---|
| A `pre-rollback` hook | Rejected. Every rollback, also from a broken release, would wait for a pod, and Argo CD would not run it. |
| Complete the rollback through a transitional mode | Rejected. It needs two barriers across all nodes, and BIRD's pods have lost their ServiceAccount by then. |
| Compare the routing problems after the takeover | Rejected. Each attempt would cut the node off for 6 s, and a split or a dead session would halt unrelated rollouts. |
| Check before the takeover, from configuration only | Chosen. The new pod compares its mode with the last ready pod's, and for `direct` asks the kernel for each peer's path. A deleted BIRD runs on while its daemon needs it. |

The check would strand a node that was down during the steps, so it ends once half of the nodes are updated. [N453](bugs/n453-unchecked-routing-step.md) has what remains.

## Sessions that are up and carry nothing

With only an IPv4 peer in a dual-stack cluster, or with `import none` on the router, traffic was dead and health was green. The daemon now reads each session's channels. BGP has no reply to a rejected route, so the evidence is that a host with a neighbor has learned no route of a family. A router may announce only a default route, so BIRD accepts that without installing it, and it counts. These problems never change a pod's readiness. [N452](bugs/n452-partial-bgp-filter.md) has what remains.

## Images

No registry was reachable, so the tests assemble an image from the machine's BIRD, iptables and a kube-router built from source. The upstream image and the Debian base of the BGP image have not been run.
