# N428: containerd's default network configuration gave duplicates while Ringlet reported ready

**Found by.** A model that replayed other projects' bug reports on 4c224661.

**Symptom.** With `10-containerd-net.conflist` on two nodes, a pod of each got `10.88.0.2`. The runtime uses only the first file by name, and ours is `10-ringlet.conflist`.

| Option | Why not |
|---|---|
| Name the file `00-ringlet.conflist` | Any earlier name still wins. Multus has the old path in its own file. While ours is absent, as before the founding or after `leave`, even a later file serves. |
| Disable every other file, as Cilium does | It breaks Multus, Podman's networks on the node, and a migrated file that calls `ringlet-ipam`. |
| Stay unready and name the file | The node is ready through that file, so pods still get duplicates. |
| **Disable each file that the runtime would use instead of one of Ringlet's** | Chosen |

**Fix.** The agent applies that rule at its start, at each check and when it withdraws a node. It renames a file to `NAME.ringlet-disabled`, and restores it once a file of Ringlet precedes it. A meta-plugin's file stays. If that embeds another allocator, the pod turns unready and names it. With `import`, nothing is renamed before the import has finished, because the operator edits that file. For hosts without the chart, the manual now installs the file as `00-pods.conflist`.

**Test.** `TestAnotherAllocatorNeverServesTheNode`, `TestOnlyFilesThatOverrideRingletAreDisabled`, and a step of `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** One directory listing every 2 s. A cluster whose default network is another plugin's must set `cni.configFile: ""`.

**Second fix.** A pod that the kubelet started before Ringlet's first pod on that node kept the other allocator's address for its whole life. The agent now finds such pods in the runtime's cache of CNI results, and stops their sandboxes. On a real node, such a pod had an address of Ringlet 6 s after Ringlet's pod was created; with 6a547762 it still had `10.88.0.2` after 90 s. The tests are `TestOnlyAPodOfAnotherAllocatorIsForeign` and the pod `early` of `TestChartWithItsDefaultValuesSurvivesFaults`. It costs those pods a restart, which ends one with `restartPolicy: Never`.

**Failed attempt.** An audit proposed a start-up taint that the agent removes. On a node with such a taint, a DaemonSet that tolerates every taint, as many node agents do, still got `10.88.0.2`. Static pods and those with a `nodeName` bypass it too, and only the kubelet's flags can set it in time.

**Remains.** The pod has the other address until Ringlet's pod has run. Before that, the node has none of Ringlet's code, and its kubelet starts pods concurrently with whichever configuration the image provides. Only the image can prevent that.

**Third fix.** A model that acted as a tester read two gaps in the restart, and unit tests confirmed both. The obvious fixes restart pods that must keep running, so each uses evidence on the node instead.

| Gap | Rejected | Fix |
|---|---|---|
| While `import: true` stayed set, no pod was restarted, even on a node that joined after the import. | Restarting once the daemon serves: an imported pod also has another allocator's entry in the cache, and one that the input lacked has no allocation. | Only a node with the daemon's marker of an import spares its pods. |
| A pod stayed if it was over 60 s older than the agent's own, as after a first Ringlet pod that never ran was replaced. | Comparing with the creation of the DaemonSet or the Node: unsetting `import`, or making Ringlet the default network, would restart every pod since that time. | The kubelet creates the runtime directory before it pulls the image. An agent that finds it empty compares with its time. |

The tests are `TestPodThatOvertookRingletRestartsOnANodeThatJoinsAfterTheImport` and `TestPodThatOvertookAReplacedRingletPodRestarts`, with the controls `TestImportedPodKeepsRunning` and `TestPodThatAnEarlierAgentHasSparedKeepsRunning`. The cost: after an installation whose pods never ran, the next one in that boot restarts the pods that have started since.

**Fourth fix.** See [N641](n641-one-pass-over-foreign-sandboxes.md).

**Open.** A first Ringlet pod that was never scheduled leaves nothing on the node, which then equals one that a wider `nodeSelector` has just added, whose pods must stay. The API server does not separate them either. Take a Node that has had the selected label since its creation, and whose pending Ringlet pod was deleted, and another that has only just got that label. Both have the same DaemonSet, the same labels and a new Ringlet pod; a deleted pod leaves only Events, which expire, and a label has no time of its own. A rule that restarts the first node's pods therefore restarts every pod of the second, in the middle of a migration by labels. The expected failure is `TestPodThatOvertookAnUnscheduledRingletPodRestarts`.
