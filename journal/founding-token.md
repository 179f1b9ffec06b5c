# The founding token

**Problem.** A provisioning script that repeats `init` on a reinstalled, cut-off seed founded a second cluster (K8). Only `cluster-id`, which is off by default, prevented it. [K8's proof](bugs/k8-second-init.md) assumed that a first installation has only what provisioning restores. `keygen` can leave one more file, which nobody has a reason to provision.

**Decision.** `keygen` writes `KEY_FILE.token`. `init` proposes a first state only if some founder has it. Every host deletes its token once its genesis is durable, whichever host founded the cluster. It replaces `KEY_FILE.cluster`, which recorded the opposite fact, and which a reinstallation erased.

| Option | Result |
|---|---|
| The token must be on the host that runs `init` | Breaks the documented "on any one host". So the answer to the poll says whether the host has one: one field. |
| The token is only beside the key | Breaks `keygen key; cp key ELSEWHERE; init` on one machine, which several existing scripts do. So the key file names the token's path in a comment, which older daemons ignore. |
| A mark in the key file, which `init` removes | Provisioning restores it. |
| A key founds only within a day of `keygen` | Depends on clocks, and leaves the first day open. |
| A key without that comment needs no token | Leaves every existing fleet unprotected. |
| Delete the token before the proposal | A failed `init` could not be repeated. |
| Drop the refusal for members with another key, as first planned | Wrong: a reinstallation that repeats `keygen` has a new token. The refusal stays, but needs a member's block in the TLS server name, which ends N5. |

The token holds its key's fingerprint. Otherwise an image that ran `keygen`, and later got the fleet's key, would keep a valid token. `key add` deletes the token of a rotated key for the same reason, and so does [a reload of the keys](bugs/n438-rotation-leaves-founding-token.md).

**What remains.** A token that provisioning restores or that the daemon may not delete, `--without-token` in a script, and a second key for the same block. A host that answered the poll and never received the genesis keeps its token until it joins. The Helm chart has its own guard, and founds without a token.

**Cost.** If `keygen` ran outside the fleet, the token must be moved to one host. A second cluster with one key needs `--without-token`.

**Tests.** The model's configuration `seed-token`; `TestInitOnACutOffReinstalledSeedFoundsNothing`, which was K8's expected failure; `TestInitNeedsAndDeletesTheTokenOfAnyFounder`; `TestFailedInitKeepsTheToken`; the mutations `founding-needs-no-token` and `founding-keeps-token`.
