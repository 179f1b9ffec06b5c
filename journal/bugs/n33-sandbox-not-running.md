# N33: `import` skipped a live sandbox

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** A gVisor pod in `CrashLoopBackOff` was skipped as ended, and its address was allocated again.

**Cause.** On a host with sandboxes, only a `Running` row could belong to one. A pod keeps its sandbox in most other statuses too.

**Fix.** If the scan cannot show every address, a row is skipped only if the row itself shows that the pod has ended. That one rule replaces the separate ones for sandboxes and for restricted scans. The second had the same mistake: `Completed` is also the status of a live pod between two restarts, so it now counts only without a restart or a ready container.

**Test.** `TestEveryPodThatMayBeLiveIsImportedAfterAPartialScan`. An older test expected an `OOMKilled` row to be skipped beside a sandbox, which was this bug; it now expects the row.

**Cost.** On such a host, the stale row of a failed pod is imported. It leaks until `gc`, or conflicts with the address's new holder and fails the import, which names it.
