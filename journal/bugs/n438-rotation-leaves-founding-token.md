# N438: a key rotation left a founding token

**Cause.** The rotation starts with `ringlet keygen new.key`, which also writes a [founding token](../founding-token.md). `key add` deleted it, but a configuration tool that copies `new.key` to the key file and reloads the daemon did not. The daemon deleted tokens only at its start and when it got a genesis. If that host then lost its data directory while cut off, `init` founded a second cluster.

**Fix.** A host with a cluster holds no token for any of its keys, so each reload of the keys calls `Founder.DeleteUsedToken`.

**`key add` keeps its own deletion.** It copies the keys without the comment that names the token, so the daemon cannot find that token. It would become valid again once provisioning installed the original `new.key`. The command also works while no daemon runs.

**Second fix.** The daemon finds a token only through its key file. If a tool copied just the key's line, and later installed the original file on the machine that ran `keygen`, the token was valid. So `keygen` writes no token on a host whose daemon has a cluster, or listens but does not tell. A second cluster from such a key needs `--without-token`.

**Rejected.** Accepting a token only beside the key file closes every form, but breaks `keygen`, a copy and `init` on one machine, which the manual permits.

**Third fix.** A member whose daemon is stopped still has its state. `keygen` reads that too, in the configured `data-dir`, and writes no token if it has a cluster. A machine with the state of an abandoned cluster therefore needs `reset` before `keygen`, or `init --without-token`.

**Fourth fix.** `keygen` on a machine that has not joined yet sees what it sees before a first installation, so it writes a token. That stayed valid if the machine later joined with only the key's line, and then lost its state as it got the original file. A member whose key file does not name a token for each key now creates an empty file per key in `location-dir`. A token in another path than `KEY_FILE.token` is void for such a key. That costs one file per key, without a sync, and one `stat` per key at each start and reload.

**Why the rest has no fix.** If the machine also loses `location-dir`, but keeps the token and the file of `keygen`, it has no file that the daemon has written. Its files are then those of a first installation by `keygen` and a copy, on which `init` must succeed. The runbook therefore still says to delete the token.

**Tests.** `TestReloadDeletesTheTokenOfAProvisionedKey`, `TestKeygenOnAMemberWritesNoToken` and `TestRotationLeavesNoTokenOfAKeygenBesideAStoppedDaemon`. `TestRotationLeavesNoTokenOfAKeygenWithoutAState` was an expected failure. Its helper now runs `init` after the loss, instead of looking for the file. `TestRotationLeavesNoTokenAfterTheLossOfTheLocationDirectory` is the expected failure of what remains.
