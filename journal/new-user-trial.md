# New-user trial

A model played an operator who is new to Ringlet. No person took part. Until it had finished the runbook, it read only the README, docs/ and the installed files. The build was b171691.

## Setup

- The README's make targets ran as `nobody` on two cores, with an empty build cache and downloaded modules, on a heavily loaded machine. The times are of one run.
- Ten hosts in three sites shared `10.32.0.0/20`. Each had its own network, mount and UTS namespaces, with the `.deb` installed. Nine had three containers (network namespaces) made by the real `bridge` and `host-local` plugins, with a /24 per host.
- The unit ran under real systemd, in a minimal Debian 12 container.

## What worked

- `make build` took 54 s, and `make demo` a further 23 s. The demo missed `local_speed` (3 of 1,726 starts were late; the disk's p99.9 sync took 16 ms) and passed the other verdicts. `make test` passed in 4 min 38 s and listed its 16 skips.
- The runbook's procedures for a split, a dead host, a lost disk, a lost site, a full block, a conflict after a false `--destroyed`, key rotation and retiring a host.
- Under systemd: start, upgrade, restart after SIGKILL, and purge.
- Configuration with a BOM, CRLF and upper-case keys. IDs such as `..`, `a/../b` and `x?y#z%`; IDs of 600 and 9,000 bytes were refused clearly. Ctrl-C, closed pipes and `/dev/full`.
- Of 100 generated variants of three import lists, the first difference from the clean file's result was only ever the note about a header, a rejection, or the effect of a removed ID column.

## What tripped the operator

| Finding | Change |
|---|---|
| **After the documented migration, no container could start.** `bridge` refuses a bridge that has the old gateway. No test migrated with a main plugin. | A new step in the migration page, and end-to-end tests with `bridge` and `ptp` |
| **A host's old gateway was handed out.** `host-local` keeps no record of it. The page said to exclude each one, which the operator skipped; nothing checked it, and `init` makes the exclusions permanent. | `import` claims the host's own addresses. |
| **`import --finish` passed while two hosts with live containers were refused** for a wrong key and a wrong block. | `init` lists refused hosts, and `--finish` fails while it knows of one. |
| The migration page did not mention routes. | A new step |
| `systemctl reload` failed with 203/EXEC, since minimal Debian has no `kill` executable. | The unit uses the shell's builtin. |
| `release ADDRESS` and `release TYPO` succeeded silently. | A note on standard error |
| The README's `daemon &` followed by `init` is a race (found by reading). | `init` waits up to 3 s. |
| With the example configuration, `init` on each host would found one cluster each. | `init` warns when the cluster has one host. |
| `status` on a waiting host repeated each failed connection in one very long line. On a serving host it said "no problem" below a failed connection. | Each failure stands once, with a next step. |
| `keygen` failed without `/etc/ringlet`; `lookup` refused `IP/20`; `recover --destroyed a b` said "unknown command"; under systemd, a missing `cidr` named only the flag. | Accepted, or a clearer message |
| No page said how to undo an `init` that lacked `--import`. | Tried, and documented |
| The monitoring page's alert expressions and the configuration page's fence hook differed from the packaged files. | The pages point to the files. |

## Options for the bridge

Only the last was built and run.

- `forceAddress` removes the gateway that the running containers use.
- A second bridge needs a route per imported container, which goes stale when the address is reused.
- The plugin accepts a bridge whose first address is the new gateway. Three `ip` commands put it first and keep the old one as a /32. Old and new containers then reached each other, on one host and across hosts.

## Not fixed

- `--finish` sees only the refusals of the host that it runs on, so the page says to use a seed. The check is in the command, not in the API. Nothing detects a host whose daemon never started.
- `import --empty` is accepted on a host that has `host-local` reservations.

## Not tried

Kubernetes, Docker, a fence hook, a full disk, `adopt-state`, and a rolling upgrade of more than one host.
