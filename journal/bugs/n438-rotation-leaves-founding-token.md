# N438: a key rotation left a founding token

**Cause.** The rotation starts with `ringlet keygen new.key`, which also writes a [founding token](../founding-token.md). `key add` deleted it, but a configuration tool that copies `new.key` to the key file and reloads the daemon did not. The daemon deleted tokens only at its start and when it got a genesis. If that host then lost its data directory while cut off, `init` founded a second cluster.

**Fix.** A host with a cluster holds no token for any of its keys, so each reload of the keys calls `Founder.DeleteUsedToken`.

**`key add` keeps its own deletion.** It copies the keys without the comment that names the token, so the daemon cannot find that token. It would become valid again once provisioning installed the original `new.key`. The command also works while no daemon runs.

**What remains.** The daemon finds a token only through its key file. If a tool copies just the key's line, and later installs the original file on the machine that ran `keygen` with no reload or start of a member in between, the token is valid. The runbook therefore says to delete the token.

**Test.** `TestReloadDeletesTheTokenOfAProvisionedKey`.
