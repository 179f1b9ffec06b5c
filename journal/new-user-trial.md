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

## Second trial: duplicates and leaks with real runtimes

A model that had written none of the code tried to get a duplicate or a leak under default settings, starting from 49d4ea2. It read the manual first, and the gate's and the collector's code while the first scripts ran. Each host had its own network, mount and PID namespaces, with Podman 4.3, containerd and Docker 20.10, on blocks from /30 to /28. The judge was `ip address` in each container. Trials of collection used `gc-min-age = 1s`. A reboot was simulated: all processes killed, `/run` emptied, and another boot ID mounted. Each count is of one run.

### What held

- `release` and `gc` of running and paused containers, then a restart, `leave`, `reset`, or the loss of both directories on a single host.
- Wiped containerd, Docker and Podman state. A second network's `--aux-address` on a container's address.
- A static address that moves between hosts, also after a release of the running container.
- `init` without `--import` beside three running containers of `host-local`. Their host's claims won a race there.
- `import` with a missing record, `--empty` on a host with containers, `leave` before the import, and `block add` during a split.
- Two upgraded hosts and one of 4aa8a3e on a full block, with running containers released, then `cluster-version raise`.
- After the fixes, 110 s of random starts, restarts and reconnections with all three runtimes on a /28, while the daemon was killed and paused, dockerd was killed, the data directory was deleted, and everything was released: 511 allocations, no duplicate and no leak.

### What failed

| Input | Result | Change |
|---|---|---|
| `ringlet release` in a loop while Docker starts containers | 8 containers on 5 addresses. The scan passed an address before Docker had configured it. `gc --min-age 0s` also released starting containers, without a duplicate in three rounds. | The gate waits until it has seen the address, or 30 s after the request. |
| `block add` over containers of another allocator, on the same or another host | 2 of 2 addresses duplicated, while `status` showed no problem | Every host scans first, and the command is refused. So are `unreserve` and `reserve --static`. |
| A host loses both directories, and its old identity is reclaimed before its containers are restarted | 3 of 3 duplicated. The evidence was false, but the successor's `status` listed those addresses directly above the `reclaim` command. | The same scan refuses `reclaim --destroyed` and `recover`. |
| A reboot at cluster version 1, with stock Podman | 4 of 4 leaked for good, and a static address stayed refused | The first start of a boot marks the restored allocations as an earlier boot's. |
| `rm -rf /run/ringlet` under the daemon | No container started again, and the daemon logged nothing | It checks its socket every 5 s, and restarts its instance. |
| `docker run --ip 10.32.0.4 --ip6 fd00:32::4` | Refused as in use by itself, and the IPv4 address then stayed allocated | The two share one allocation. |

### Options that were not built

- For `block add`: add the block under a static reservation, let every host claim, then end the reservation. It would accept running containers, but needs a new plan state, and ending a reservation gates each owned address separately. An urgent scan after each plan change leaves a race, exactly when starts wait for the new block.
- For a starting container: delay every release. That slows reuse on a full block for the runtimes' own releases, which need no delay.
- For version 1: keep the earlier boot's IDs in a file. An ID that starts again in a sandbox whose address the kernel does not show would then be freed after a restart.

A wrong guess: the scan before `reclaim` first did not wait for the declared hosts. The test then failed, because the successor was in no member table yet, and its answer came after the poll had ended. Waiting costs about 3 s per command: on three hosts, `reclaim --destroyed` took 5.8 s in all.

### Not fixed

- A host that does not answer is not scanned before a plan change or a reclaim, and `enable-ipv6` scans nothing.
- A restart of the daemon forgets which released containers were starting. At version 1, a second restart within an hour of a reboot leaves that boot's leaks until the next reboot or `ringlet gc`.
- If the IPv6 request of a start fails, Docker 20.10 does not release the IPv4 address. Collection frees it after an hour.

Not tried: Kubernetes, CRI-O, Nomad, clones and a real power loss.

## Third trial: `ringlet-veth` and the namespace index

A model again played the operator, on build 66eb4e9, with default settings and each host in its own namespaces.

### A duplicate that the previous gate prevented

A macvlan container's address was configured in a new namespace, as a restore from a checkpoint does, and the old container was then deleted. `strace` delayed each poll of the mount table by 400 ms. Commit cc51cfe refused the next start. The new gate gave it the same address, because its check after 100 ms read only the namespaces with a peer ID.

| Option | Result |
|---|---|
| Remove the check | Exactly as safe as cc51cfe, but any mount on the host could again stop all reuse. |
| Count the namespaces created since the last search | Not built: cookies are not consecutive, and the kernel shows no count. |
| Let the check read all processes, and list the directories that hold namespaces | Chosen. Neither takes the lock on the mounts. It still misses a namespace without a process or a peer ID in a directory that has no other. |

The same reading found a race. The search listed the mounts after it had applied the kernel's announcements. A namespace that was mounted in between, with the inode of one that had just ended, counted as known, and its mount was never visited again. The listing now comes first.

### Other findings

| Finding | Change |
|---|---|
| **The first packet to a new container was dropped** after 5 of 1,447 ADDs, on a busy machine. The kernel activates the host's end of a pair in the background. | ADD ends with a query of that interface, which activates it: 0 of 2,751 in the same minute. It takes the kernel's network lock once more; that cost was not measured. A test with equal interface indexes did not provoke the delay. |
| **A container lost all its routes** when the first of its two networks was disconnected. | The second interface has the same routes with a high metric. |
| After one network was disconnected, an IPv6-only interface or an inner bridge's port kept the released address gated, and `check` failed. | Neither counts as hiding an address. |
| `import` did not take a bridged virtual machine for a sandbox, so it would skip its row (found by reading). | An uplink counts also if it is a bridge's port. |
| An ADD that got `storage_failed` relied on the daemon's rollback, which a kill can lose (found by reading). | The plugin records a release too. |
| `helm rollback` to cc51cfe after `cluster-version raise` left the nodes of its first batch without a daemon. | After a change to the agent, every node served in the same scenario. |
| The fence list silently misread CR line endings. `install-routes = "ALL"` was refused. | Both are accepted. |
| The runbook's inventory script, copied from the raw file, failed with `exec format error` for its indentation. Its upgrade section described the previous release. | Corrected |

### What held

- Twelve workers shared 13 addresses for some 14,000 successful ADDs. They killed 30% of the commands, repeated and overlapped others, reused IDs and paths, and released running containers, while the daemon was paused, killed and restarted. No address was duplicated, lost or leaked.
- containerd, Podman and Docker raced for one /28 on one host. All 13 containers reached each other.
- The lost-site procedure, with running dual-stack containers, a survivor's daemon down and five wrong inventories; then the shipped fence hook. The survivors kept their addresses and traffic, and every other address returned.
- Upgrade from cc51cfe, rollback and upgrade again, with the executables and with the chart under load.
- Strict `rp_filter`, a flap of the uplink, a flushed firewall, and published ports through `podman restart` and `network reload`.

### Not fixed

- An IPv6 ping sent at once after ADD got no reply 2 times in 1,248, and the next one did. The likely cause is that the kernel adds an address's local route in the background.
- With one host or another always in repair, `recover` with an inventory of names did not finish in 12 simulated hours.
- `tuning` with a MAC address silently stops a container's traffic, and `sbr` fails. Podman's `--mac-address` is ignored.
- A late DEL whose namespace is gone detaches a newer namespace of the same container ID. The specification forbids that order.
- The reconciler does not notice a dormant `ringlet` table, or forwarding that is turned off on one interface. A deleted `fe80::82:` address is not restored at once.
- After `storage_failed` and a kill, an allocation of the API can remain until its caller deletes it.

## Fourth trial: upgrades under churn, and chained plugins

Four hosts shared a /27: two with Podman, one with containerd and one with a Docker bridge. Sixteen workers started containers, and each container pinged a permanent one on every host.

| Run | Starts | Duplicates, losses, leaks | Starts without traffic to the bridge |
|---|---|---|---|
| Upgrade from cc51cfe, rollback, upgrade, `raise`, then 24 kills of daemons | 491 | 0 | 7, on 3 addresses that had left the bridge, probably while it ran cc51cfe |
| Only new daemons, 36 kills | 552 | 0 | 0 |

| Finding | Change | Other options |
|---|---|---|
| A bridge's containers kept stale ARP entries after a CIDR of more than four addresses moved. | The daemon also announces each moved address that is in the bridge's neighbour table. | Announcing every address costs a broadcast for each. |
| Podman's `--mac-address` was ignored, and with `tuning` it stopped all traffic. | `ringlet-veth` gives the requested address to both ends, and sets `NOARP` in the container, which then needs no neighbour entry. | Dynamic ARP would survive any change, but needs a gateway address on every host end, so more netlink requests in every ADD. Not built. |
| `sbr` failed, because it drops the `onlink` flag. | An interface without the default route gets a route to the gateway. | For every interface, that would add a request to each ADD. |
| After `storage_failed` and a kill, an allocation of the API remained. | A start drops a frame that both the mirror and the marker lack. | Wrong guess: that `fsfreeze` shows the fault. With it, 0 of 4 refused allocations remained even before the change. The test blocks the sync instead. |
| `--aux-address` took an address that the API's ID `docker/web` held. | Only the driver's exact ID form counts as its own. | Sending the allocation's kind would change the peer protocol. |
| A plan change in a split exited with 1, like a refused one. | It exits with 2. | 0 would promise that the change lasts. |

Not fixed:

- `tuning` still stops traffic if it sets a MAC address that `ringlet-veth` was not given.
- A moved address in a large CIDR is not announced if the host has no neighbour entry for it.
- A refused allocation can remain after a reboot, or if the disk hung at the marker's rename.

## Fifth trial: the release with VXLAN, pools and the history

A model followed the README and the manual at e77de38a, before it read any code. Six hosts in two routed sites, and two sites of one host, each had their own network, mount, PID and time namespaces, and an overlay root with the `.deb` or the tarball. Podman 4.3 started the containers, and BIRD 2.0 ran on the hosts and the router.

### What worked

- `make demo` and the by-hand example, without root. The demo passed every verdict in 28 s on three idle cores. Beside two builds on those cores, it missed `local_speed`.
- VXLAN, the switch to BGP, and `check --connectivity`, which found a closed UDP port, an MTU that was too large, and BGP without IPv6.
- Pools, `ringlet/addresses`, published ports after `nft flush ruleset`, the former address after a reboot, `drain`, `leave`, `adopt-state`, `key status`, a repeated `init`, and the reclaim of a dead host. At a8e2e843, also the packaged fence hook, and `recover` with an inventory that had CRLF line ends.
- Two small sites at 512 kbit/s that could not reach each other moved a static address between them.
- The upgrade from the package of 4c224661, with running containers and their published ports.
- The only duplicate came from a deliberately false `--destroyed`. The alarm named both containers, and one lost its interface.
- Of 48 variants of the configuration and the key file, 40 gave the same result, and 8 were refused. None was misread.

### What misled

| Finding | Change | Other options |
|---|---|---|
| The runbook's link to the upgrade steps led to those of the previous release. The test of links passed, because that heading exists. | The link, and a test of its target | |
| `IN USE` showed 100% for a new site, 26% after a `drain`, and 11% with 11 allocations in the fleet. It subtracted an old free count from the current ring. | It uses the allocated and the free count of the same reports. | Faster reports cost frames in every fleet. The column still lags like `FREE`. |
| `explain ADDRESS`, `history CONTAINER_ID`, `history ADDRESS:PORT`, and `history NAME` on a host without a cluster all said that no allocation is recorded. | A container ID matches, and the others are refused. | Recording refusals by address would change the segments' format. |
| `storage_failed` blamed a disk that took 40 ms, if the request had only 30 ms left. | Below 150 ms of disk time, half of what every wait leaves for the sync, the error is that of an overloaded daemon. | Counting the age of a running write would blame the disk for a starved writer again (N93). |
| A dead seed was logged every minute for good. One that alternated between success and failure was logged up to 16 times a minute. | The interval doubles up to an hour, and survives a success. A new process still logs at once. | |
| `--history-retention 30d` was refused, although the manual counts days. `--at` refused the offsets that journalctl and Podman print. | Accepted | |
| A refused `pool add` pointed to listings without pools, and the plan that `recover` prints for comparison omitted them. `status` said "257 of 256 free". | Both name the pools; a limit | |

The findings about `storage_failed` and the seeds came from earlier runs, and were reproduced only in tests.

### Explaining the code from the manual

The manual's account of why an address is held matched `core/hold/rules.go`, but only `internals/holds.md` has all twelve reasons, and the code's *quarantined* is the manual's *gated*. The table in `internals/storage.md` matched `TestDecisionTable` in every row that both have. It lacked the row of a tmpfs over the data directory, which it now has.

### Left as it is

Each of these messages is true, and no page promises otherwise.

- For a minute after the installation, `status` lists a seed that started later as a failed connection. A link from that seed does not prove that one to it works.
- Without root, the daemon warns that it cannot follow MAC addresses.
- `history` lists a host of the previous release as not answering.

The daemon also accepts a key file with mode 0644, which the manual tells the operator to avoid.

### Repetition at 40fa8bac

One run with the packages of that commit repeated the installation, the upgrade from 4c224661, VXLAN, BGP, pools, stable addresses, the history, published ports, a reboot, a small site, the fence hook and `recover`. It found no duplicate, lost allocation or new fault. The fence hook's host was gone from `members` 3 s after the report, and `recover` took 6 s. Without root, the by-hand example worked, and `make demo` passed every verdict. A third demo at e77de38a, beside a simulation campaign, missed `local_speed` with 7 late starts of 1,726.

In a new site's first second, `IN USE` is now `unknown`, but `FREE` can still show `~0`, within the lag that the manual states.

### Not tried

The unit under systemd, the chart, Docker, containerd, and links with a delay, since the kernel lacked `netem`.
