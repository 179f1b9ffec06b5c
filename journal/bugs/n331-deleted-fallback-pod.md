# N331: the next upgrade stopped a fallback daemon before its successor could start

**Found by.** A model that acted as a tester, on the unchanged chart of db57a366. It is a remainder of N227.

**Symptom.** A node rebooted during a halted rollout and served through the fallback. After another upgrade, whose pod was unschedulable, it had no daemon and started no pod.

**Cause.** A pod that runs the fallback is unready, so the DaemonSet controller deletes it at once. Only a ready pod waited for its successor.

**Fix.** A pod that provides the fallback waits too, even if it is deleted between two runs of the fallback. Once deleted, it no longer retries its own daemon, because each attempt would take the lock from the successor.

**Test.** `TestDeletedPodRunsTheFallbackUntilItsSuccessorIsReady`.

**Cost.** That pod stays `Terminating` until a successor is ready. A pod that is deleted before its first fallback has served nothing, and still stops at once.
