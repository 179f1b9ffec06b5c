# N714: a host that changed its site during `init` reported the new site, but belonged to the former one

**Found by.** A model acting as a tester, on real daemons, and in 2 of 7 Helm installations whose nodes were relabelled meanwhile. Commit 6a547762 has it too.

**Symptom.** A waiting host answered `init` in site a, and restarted with site b before it had the genesis. It reported site b for good, as a founder of site a's domain. The agent compared the label with the reported site, so [N358](n358-joiner-with-a-state-keeps-site.md)'s fix did not move the node.

**Cause.** Only a genesis fixed the stored site, but the first state is built from earlier answers.

**Fix.** If the first state names the host in another site, the host stores that site and starts again. The result is that of a restart a moment later: a plain daemon exits and names the right site, and on Kubernetes the daemon keeps the stored site, so that the agent can move the node.

| Option, not built | Why not |
|---|---|
| Refuse another site after any answer to `init` | After a failed `init`, the correction of a site would need a `reset`. |
| Draw a new node ID | The first state would have a voter that never returns. |

**Test.** `TestHostThatChangesItsSiteAfterAnsweringInitHasTheSiteOfItsDomain`, which fails without the fix. It also covers a failed `init`.

**Not covered.** A host that already has such a state keeps it.

**Cost.** None on other hosts or later starts.
