# The duration of the step "lost release"

**Problem.** That step of `TestChartRunsAClusterThroughItsLifecycle` was seen to take about 5 s on 4c224661, and 44 to 54 s later. Changes of the scan, the clean-up queue and the agent were suspected. That guess was wrong.

**Cause.** Collection keeps an address while the runtime lists its sandbox in any state. The kubelet removes stopped sandboxes once a minute, counted from its own start (`ContainerGCPeriod`, a constant). So the step ends at a whole minute of the kubelet on `b-3`, which starts in the step "replacement". The rule and the query, `gc/policy.go` and `gc/cri.go`, are those of 4c224661.

| Run | From "replacement" to the step | The step | Sum |
|---|---|---|---|
| 1 | 134 s | 50 s | 184 s |
| 2 | 144 s | 44 s | 188 s |
| 3 | 110 s | 15 s | 125 s |

Each sum is a whole number of minutes, plus the node's boot and one collection. In run 3, containerd logged `RemovePodSandbox` 120.1 s after the kubelet's start, and Ringlet released the address 1.4 s later, with `gc-interval=2s`.

**Decision.** No change: it is no regression. The step may take any time up to a minute.
