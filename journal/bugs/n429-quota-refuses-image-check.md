# N429: a ResourceQuota refused every upgrade to a new image

**Found by.** A model that replayed other projects' bug reports on 4c224661.

**Cause.** The hook's pod had no resource requests unless they grew, and a quota on `requests.cpu` refuses such a pod.

**Fix.** The pod has the DaemonSet's resources, so whatever admits those pods admits it. Requests of zero would pass a quota, but not the minimum of a LimitRange. They remain only where the node already has two Ringlet pods, since a third might not fit.

**Test.** A step of `TestChartWithItsDefaultValuesSurvivesFaults`.
