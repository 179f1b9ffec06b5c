# N438: a key rotation left a founding token

**Cause.** The rotation starts with `ringlet keygen new.key`, which also writes a [founding token](../founding-token.md). `key add` deleted it, but a configuration tool that copies `new.key` to the key file and reloads the daemon did not. The daemon deleted tokens only at its start and when it got a genesis. If that host then lost its data directory while cut off, `init` founded a second cluster.

**Fix.** A host with a cluster holds no token for any of its keys, so each reload of the keys calls `Founder.DeleteUsedToken`.

**`key add` keeps its own deletion.** It copies the keys without the comment that names the token, so the daemon cannot find that token. It would become valid again once provisioning installed the original `new.key`. The command also works while no daemon runs.

**Second fix.** The daemon finds a token only through its key file. If a tool copied just the key's line, and later installed the original file on the machine that ran `keygen`, the token was valid. So `keygen` writes no token on a host whose daemon has a cluster, or listens but does not tell. A second cluster from such a key needs `--without-token`.

**Rejected.** Accepting a token only beside the key file closes every form, but breaks `keygen`, a copy and `init` on one machine, which the manual permits.

**Third fix.** A member whose daemon is stopped still has its state. `keygen` reads that too, in the configured `data-dir`, and writes no token if it has a cluster. A machine with the state of an abandoned cluster therefore needs `reset` before `keygen`, or `init --without-token`.

**What remains.** `keygen` on a machine that has not joined yet sees what it sees before a first installation, so it writes a token. It stays valid if that machine later joins with only the key's line, and then loses its state as it gets the original file. The runbook therefore still says to delete one.

**Tests.** `TestReloadDeletesTheTokenOfAProvisionedKey`, `TestKeygenOnAMemberWritesNoToken` and `TestRotationLeavesNoTokenOfAKeygenBesideAStoppedDaemon`. `TestRotationLeavesNoTokenOfAKeygenWithoutAState` is the expected failure of what remains.
